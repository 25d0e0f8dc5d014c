# The page dropped a generated password in silence, and denied work that it had done

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** A reload, a lock, a stopped daemon, or Escape with the focus outside the dialog closed the editor with no word, though a site might have that password by then.
Cancel closed a dialog whose save, attachment, import or removal went on. After a stop in mid-import the page said "Your vault is as you left it".

**Cause.** Only the editor knew that it held something, and only its own Escape handler asked.

**Fix.** Each dialog says what is at stake in it: typed text, or work that has been sent. Escape is refused and leaving the tab asks, while there is any. Cancel is disabled once work has been sent, unless that only looks.
When a lock or a stop must close the dialog, a notice says what that cost, and stays until it is closed.

**Not taken.** Keeping the draft through a lock: it would leave a secret in a locked page.

**Tests.** `TestAGeneratedPasswordIsNotDroppedInSilence` and `TestWorkThatWasSentIsNeitherCancelledNorDenied`, in Firefox.

**Cost.** A large attachment cannot be cancelled once sent.
