# Free space was overstated on some file systems

State: fixed

**Found by** a model's reading of what the code assumes of the system.

**How it shows.** In a folder that Docker Desktop shares, a device saw 256 times the space, so an attachment filled the disk and passwords stopped syncing.

**Cause.** On Linux the counts of `statfs` are in `f_frsize`, and were multiplied by `f_bsize`.

**Fix.** `blockSize` gives the right unit for each system.

**Test.** `TestSpaceIsCountedInTheUnitOfTheCounts`.
