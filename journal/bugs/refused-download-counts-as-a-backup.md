# A download that the browser refused counts as a backup

State: fixed

**Found by** a model tester, with the unchanged programs in Chromium, as a web app.

**How it showed.** "Only browsers hold this vault" went for 30 days, although there was no file.

**Cause.** The device counts a backup once it has written it, and a page is not told what becomes of a download.

**Fix.** The page keeps the warning until the owner presses "I have the file". It remembers that in `localStorage`, so the store is unchanged.

**Test.** `recoverFromABackup` in `TestTheWebApp`, which required the warning to go at once, and now requires it to outlast a reload.
