# Restart did nothing on a first visit

State: fixed

**How it showed.** If the host was upgraded before the web app had ever been reloaded, the app offered Restart, and the button did nothing, in Chromium and Firefox. Nothing was lost.

**Cause.** No service worker controls a page on its first visit. So the new one did not wait, and the button had nobody to tell.

**Fix.** With no worker waiting, the button reloads the page.

**Test.** None is committed. A script with the real programs showed it before the fix, and not after.
In one run in Firefox, after the owner had declined to leave an open editor, a second press did not reload within five seconds. That was not traced.
