# The page's dialogs acted on records and files that they had not shown

State: fixed

**Found by** a model tester, in Firefox on the real programs.

**How it showed.** While a dialog was open, another device renamed the record and gave its name to a new one. Rename then renamed the new record, and Attach replaced its attachment.
Remove took away a file that had arrived during the question. Both files stayed in the history. Erase rightly spared a record that had changed, but closed as if it had erased it.
Edit saved to the right record, but then showed the new one, with its password, under "Changed."

**Cause.** As [in the commands](L8-command-acts-on-what-it-never-showed.md), the answer named a path. Erase did not look at its result.

**Fix.** The answer names the version that was shown. `MoveVersion`, `AttachVersion` and `DetachVersion` check it under the lock that saves, and refuse with `ErrChanged`. Erase says when it has erased nothing.
The open record closes if another takes its name. Delete, Archive and Put back ask nothing, and still go by the path that is on the screen.

**Not chosen.** A check in the page's server before the call, which leaves a gap as long as an upload.

**Cost.** Three more calls in the library. Any change to the record has the owner open the dialog again.

**Test.** `TestADialogActsOnlyOnWhatItShowed`, which failed in all five ways before.
