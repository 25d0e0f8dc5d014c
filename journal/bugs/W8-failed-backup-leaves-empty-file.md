# A failed `backup` left an empty file under the backup's name

State: fixed

**Found by** a model tester (recovery), who killed `backup` at its rename, or made that fail.

**How it showed.** The file existed with 0 bytes, and the timer's next run refused to replace it. `export`, `bundle write` and `attachment get` share the code.

**Cause.** `renameIfFree` claimed the name with an empty file, and then renamed over it.

**Fix.** A hard link gives the name, and never replaces a file. Where there are no links, as on a memory stick, it looks and then renames.

**Test.** `TestAFailedRenameLeavesNoFileAndReplacesNone`.

**Cost.** Without hard links, a file that another program makes between the look and the rename is replaced.
