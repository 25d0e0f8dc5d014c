# A closed tab came back unlocked

State: fixed

**Found by** a model tester, in Firefox.

**How it showed.** After Reopen Closed Tab the page showed passwords again, though the manual says that the command must be run anew.

**Cause.** The token is in `sessionStorage`, which browsers restore.

**Fix.** A page keeps a stored token only if its loading began before the last page went, or another tab is open. See [the decision](../telling-a-reload-from-a-reopened-tab.md).

**Test.** `TestFilesAndTabs/reopenAClosedTab`.

**Cost.** Going Back to the page from another site, or a tab that the browser has unloaded, needs the command again too.
