# A secret stayed on a page that nothing answered, even after Lock

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** With `keystead ui` or the daemon suspended, or six copies of the tab open, Lock left a shown password on the screen, and the resumed daemon was still unlocked.
A suspended page also went on calling an old password "synced".

**Cause.** The page cleared only at the daemon's event, and could not tell no news from no answer. Each tab kept one request open for events, and a browser allows six.
The request to lock gave up after 10 s, or with the tab.

**Fix.** Lock clears the page first. The server goes on trying until the daemon answers, whatever becomes of the tab.
The server follows the daemon once for all tabs (`news.go`). A tab's request for news ends within a second, and only if the daemon answers a greeting.
After 5 s without one, the page takes everything out of the document, and puts it back if the vault is still open when the answer comes.

**Not taken.** One stream shared between tabs: it would still need a heartbeat. Polling by a timer: browsers slow timers in a hidden tab to one a minute.

**Tests.** `TestNoSecretStaysOnAPageWhoseProcessIsSuspended` and `TestALockClearsAnyNumberOfTabs`, in Firefox.

**Cost.** One request a second on loopback for each tab. With more than six tabs, a call can wait a second.
