# A salvage hid that the folder had been put back

State: fixed

**Found by** a model tester, on the real programs. It came with salvage, and was in no release.

**How it showed.** A sole device's folder is put back from an older copy with one wrong bit. It had no doubt, and `backup --force` replaced the only file with a newer password.

**Cause.** The salvage leaps before the marks are compared, and after a leap a mark raised no alarm.

**Fix.** A mark that is ahead raises `restored` if the salvage lost no revision, and so cannot explain it.

**What is left.** Beside that alarm, the salvage's own still says "Nothing is missing".

**Test.** `TestASalvageDoesNotHideThatTheFolderWasPutBack`, which failed before.

**Cost.** None known.
