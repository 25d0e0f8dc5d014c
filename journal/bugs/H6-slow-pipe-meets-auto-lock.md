# A slow pipe to `attach` met auto-lock

State: fixed

**Found by** a model tester (the fixes to the commands and to purges). Case: `slow-pipe-to-attach-meets-auto-lock`.

**How it showed.** A program fed `attach` for longer than auto-lock. `attach` read it all, and then failed because the vault was locked.

**Cause.** Since L9-interrupt-saves-half.md a pipe was read to its end before the first call, so the daemon counted that time as unused.

**Fix.** If an unlocked daemon serves the vault, the call begins at once and streams the pipe, and auto-lock lets a running call finish.
Otherwise the pipe is still read first. An empty input fails that call before it saves anything, and is then judged as before.

**Not taken.** Calling the daemon as bytes arrive: a silent program would still meet the lock, and a busy one would keep the vault open to all.

**Test.** `TestAPipeThatOutlastsAutoLockIsAttached`. `TestAnEmptyPipeThroughADaemonEmptiesNoAttachment` guards the new path, and passed before too.

**Cost.** As in the second release, stopping the daemon while such a pipe pauses for 5 s fails the command, with nothing saved. Two more exchanges with the daemon; not measured.
