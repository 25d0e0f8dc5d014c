# H1. A part that is larger than its peer's share never fits beside an absent peer

State: open

**Found by** the simulator, in `--turns` 7083.

**How it shows.** The quota is 48 kB, the snapshot has a chunk of 32 kB, and a peer stays away. A newcomer that never runs at the same time as its sponsor does not finish joining. Nothing is lost.

**Cause.** `share` in `internal/exchange/plan.go` serves the queue that has had least, and drops a queue whose next part does not fit in what is left. In this seed 23 kB of smaller parts were taken
before the chunk's turn, which left 25 kB. Absent peers never collect theirs and a plan has no memory, so every deposit is the same. It is a remainder of [the even share](H1-absent-device-starves-the-others.md).
The check is right: the chunk alone fits the quota, and the protocol says that an absent peer starves no other.

The script fails 8 of 10 seeds. It fails none with a quota of 64 or 96 kB, or if the absent peer takes its turns locked.
Chunks are at most about 256 KiB and the default quota is 16 MiB, so by arithmetic it takes a lowered quota or dozens of absent peers. It was not tried on the real programs.

**No fix was tried**, since it would change every deposit that meets the quota. A lead: reserve room for the first chunk or page that the most recently heard peer asks for, before sharing the rest.

**Test.** `lab/sim/known/large-part-never-fits-beside-an-absent-peer.txt`.

**Perhaps the same.** `--turns` 7170 and 7180 also fail to agree in 12 rounds, with a quota of 48 kB. Partly shrunk, both get through their turns with 96 kB. Their cause was not traced, and they have no script.
