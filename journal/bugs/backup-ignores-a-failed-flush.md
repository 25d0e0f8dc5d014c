# `backup` and `export` ignored a failed flush of the folder

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With EIO at that call both exited 0, although the file's name might not outlast a power cut.

**Cause.** Every error was dropped, because some file systems cannot flush a folder. So was that of the flush after a file is named.

**Fix.** `wholefile.SyncDir` passes over only such file systems and unreadable folders, for all its callers. Any other error fails the command.

**Test.** `failed_flush.txt`.

**Cost.** None.
