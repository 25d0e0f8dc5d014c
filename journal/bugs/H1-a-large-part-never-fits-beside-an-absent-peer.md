# H1. A part that was larger than its peer's share never fitted beside an absent peer

State: fixed

**Found by** the simulator, in `--turns` 7083, 7170 and 7180.

**How it showed.** The quota is 48 kB, the snapshot has a chunk of 32 kB, and a peer stays away. A newcomer that never ran at the same time as its sponsor did not finish joining. Nothing was lost.
Chunks are at most about 256 KiB and the default quota is 16 MiB, so it takes a lowered quota or dozens of absent peers. It was not tried on the real programs.

**Cause.** [The even share](H1-absent-device-starves-the-others.md) served the queue that had had least, and dropped one whose next part did not fit in what was left. A plan has no memory, so every deposit was the same.
What made it permanent is that a queue begins with acts which its peer may have already: a checkpoint is sent until the peer uses it, and it cannot before the next parts come. Those acts used up the peer's share, with a chunk behind them in 7083 and pages in 7170.

**Fix.** Before the room is shared, each peer gets its acts and the one part after them, all or nothing, the most recently heard first (`internal/exchange/share.go`). That stops at the first peer for which it does not fit,
so that an absent one never goes ahead. If it is the very first, that one has all the room. A peer that is let down speaks again, and so moves to the front.

**Wrong guess.** The first note here said to reserve one chunk or page. The acts before it would then still have been crowded out.

**Test.** `large-part-fits-beside-an-absent-peer` failed 8 of 10 seeds, and passes 20. The three seeds pass.

**Cost.** Where one peer's acts alone pass the quota, the others wait a turn while it is the last to have spoken. A deposit that fits the quota has the same parts as before.
