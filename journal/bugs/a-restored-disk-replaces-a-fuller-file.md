# `backup --force` and `export --force` destroy the only fuller file

State: fixed

**Found by** a model, on the real programs.

**How it showed.** A timer runs `backup --force`. The whole disk is put back, or the owner runs `init` anew, and the next run replaces the only file with the later passwords. It exits 0. `export --force` did the same.

**Cause.** The only guard was the device's list of doubts, and a restore erases that.

**Fix.** A file goes only on [proof that the device has all of it](../what-a-file-may-replace.md).

**A fix that fell short** took a file whose first bytes were damaged or unreadable for no backup, and replaced it. It did not cover exports.

**Tests.** The transcripts `backup_fuller.txt` and `export_fuller.txt`, which failed before.

**Cost.** One kept file after an upgrade or a move, and one each time that two devices export to one name in turn.
