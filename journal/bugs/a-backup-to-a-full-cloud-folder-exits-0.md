# `backup` and `export` exited 0 when nothing was stored

State: fixed

**Found by** a model, in a study of public reports about other products, on the real programs.

**How it showed.** In a folder that `rclone mount` provides, with a full account, only an empty temporary file arrived. A timer reported good backups.

**Cause.** There fsync does nothing, and `close` uploads. The file was renamed while open, and the result of `close` was dropped.

**Fix.** Before a file gets its name, a second descriptor of it is closed, and that must succeed. Linux tells a file system of each close. The last close is checked too, for systems that tell only of that one.
The command also closes its standard output and checks that, for `backup - >FILE`.

**Not taken.** The study's trial closed the file itself before the rename. That drops the lock which keeps another writer from clearing it away as a remnant, and does not cover a file that has no name yet.

**Test.** `TestAFileThatFailsToCloseReplacesNothing` makes that close fail. The study's script with a real mount passes too.
