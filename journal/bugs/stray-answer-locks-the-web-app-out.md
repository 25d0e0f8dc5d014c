# One stray answer from its address locks the web app out

State: fixed

**Found by** a model tester, with the unchanged programs in Chromium and Firefox.

**How it showed.** After one start while a maintenance page answered, every later start ended in "SyntaxError".

**Cause.** The service worker stored any answer of 200 as `host.json`, the one file with no listed hash.

**Fix.** It stores only JSON that names a device or none.

**Test.** `outlastAStrayAnswer` in `TestTheWebApp`.
