# "Still local-only" stayed beside "Your edits are synced"

State: fixed

**Found by** an earlier study by a model, which used the page in Chromium.

**How it showed.** "Sync now" failed with the server down. The server came back, and the error stayed.

**Cause.** The message was dropped only if its code was `local-only`. A round that also reaches nobody has the code `unreached`.

**Fix.** Any verdict goes once anything that it rested on has mended. It is worded from the state, with the library's error folded away.

**Test.** The step `syncWhileTheServersAreDown`.
