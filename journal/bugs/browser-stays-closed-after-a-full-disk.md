# The extension stops syncing, and says nothing

State: fixed

**Found by** a model tester, with the unchanged programs in Chromium.

**How it showed.** One write on a full disk closed the vault until the owner pressed "Open it". After the extension was switched off and on, its device did not run until a page was opened.

**Cause.** Nothing tried again. And the device was started only at two events, neither of which comes then.

**Fix.** A vault that its storage has closed is opened again every 5 s, and comes back locked. `keeper.js` restarts a worker that has ended, and `opener.js` starts the keeper whenever it starts itself.

**Test.** `outlastAFullDisk` in `TestTheWebApp`, and `startWithNoEvent` in `TestTheExtension`.
