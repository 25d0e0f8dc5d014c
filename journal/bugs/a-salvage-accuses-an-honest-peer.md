# After one bad bit was mended, a device accused an honest peer

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A peer purges two records, and this device fetches only the second snapshot. One bit of its store flips, and is mended. At the next unlock it raised `disputed`, and advised removing that peer.

**Cause.** Salvaging stored a rotted stand-in for each absent chunk of a checkpoint, also for one that had never been fetched. The check then took a snapshot that it could not open for its author's lie.

**Fix.** Before it blames anybody for an unreadable snapshot, the check compares the chunks with their hashes. Salvaging leaves alone a checkpoint that was never usable.

**Test.** `TestASnapshotThatIsDamagedHereAccusesNobody`. The change to salvaging has none of its own.

**Cost.** None for a snapshot that can be read.
