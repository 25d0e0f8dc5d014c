# An old peer's checkpoint kept a purged history on every disk

State: fixed

**Found by** a model tester, on the real programs. It was in no release.

**How it showed.** An upgraded device purged a history with a 2 MB attachment, and a removal voided its checkpoint. After all had upgraded and run `purge --now`, its folder still had 2,168 kB.

**Cause.** A peer on 0.6.0 wrote the next checkpoint. That release ignores the purge's list, so it kept the old values. The others took any checkpoint that covers a purge for its erasing.

**Fix.** A checkpoint is due if the snapshots in use have both a list and a value that it erases. Only values that a new snapshot would leave out count, so one is enough. The folder then has 120 kB.

**Cost.** One more checkpoint. The old peer shows the values until an upgraded device has been unlocked and has sent it that.

**Tests.** `TestACheckpointThatKeepsAPurgedHistoryIsReplacedOnce`.
