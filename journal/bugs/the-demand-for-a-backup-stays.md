# The page still asks for a backup after one

State: fixed

**Found by** a model, with `keystead web` and the extension, in Firefox and Chromium. The backups themselves were whole.

**How it showed.** "Only browsers hold this vault" stayed on the screen after a backup, until the owner went to another section.

**Cause.** The page draws its banners again at news from the vault, and a backup brings none.

**Fix.** The page looks again after a backup.

**Test.** `recoverFromABackup` in `TestTheWebApp`, which failed without the fix.
