# An attachment or a snapshot did not arrive while devices only took turns

State: fixed

**Found by** the simulator, in `--turns` 500396, 500607 and 7249. Nothing was lost, and the reader said what it lacked. None was tried on the real programs. There were four causes.

| Seed | Cause | Fix | Scenario, and failures in 20 seeds before |
|---|---|---|---|
| 500396, with the default quota | Deposits wait while pages are fetched, and are considered when that ends. But an empty answer, for an absent peer's unfinished upload, ends a fetch between two steps, and nothing noticed | The scheduler remembers that it was fetching | `failed-fetch-does-not-end-a-turn`, 1 |
| 7249, with a quota of 48 kB | A checkpoint is sent until its peer uses it. It took 20 kB, and the piece of 32 kB without which it cannot be used never fitted behind it | A piece that the peer has asked for goes first, if it fits only so | `wanted-piece-goes-before-its-checkpoint`, 6 |
| 500607, likewise | What a copy of a restored device may lack came before attachments, and filled the room | It comes last | `pages-for-a-copy-leave-room-for-an-attachment`, 19 |
| 500607, later on | A newcomer had the longer of two branches. The one page that fitted had a lower number, so it was taken for one already held | A reader that has two tips of a chain, and finds no page past them, fetches them all | only that seed |

**A try that failed.** The third fix was first tried alone, and dropped because the seed then failed by the fourth cause. [A near relative of that](H1-a-branch-larger-than-the-quota-stalls.md) is open.

**Cost.** A running copy of a device waits behind the other's attachments when a deposit is full. With a forked chain, a reader may fetch pages that it has. Not measured.
