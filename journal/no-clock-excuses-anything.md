# No clock excuses a doubt, or shortens a time of keeping

**The problem.** Several guards asked a clock whether they could stand down. A restored image, a power cut and a thief all have wrong clocks, so each guard failed just when it was needed. An earlier study by a model found the first four rows, and their numbers are its own. A second reading found the rest.

| The clock said | What that cost | Now | The price |
|---|---|---|---|
| a peer's agrees, so the attic is 30 days old | [the attic went at once](bugs/two-slow-clocks-end-the-attic.md), in 10 seeds of 10 | Only the store's age counts after a step back | Files stay longer on a device that is seldom used |
| a copy's edit is older than the acknowledgement | [no alarm](bugs/a-copy-writes-unnoticed-after-an-ack.md), in 20 of 20 | Any that arrives later raises it | Sometimes a second `forks ack` |
| a checkpoint was agreed before the removal | [a thief's value was a plain answer](bugs/a-late-edit-can-still-apply.md) | Every edit past a cut is doubted | After a recovery or renewal from a copy older than an agreed checkpoint, reads exit 7 until one `forks ack` |
| a peer is `stale` | [`sync` exited 0](bugs/sync-exits-0-without-an-edit-that-it-could-not-read.md) without its expired edit | It is not excused | Exit 7 until it is heard from, or removed |
| the earlier keys' slots have expired | [a left edit was never read](bugs/a-left-edit-behind-a-forgotten-removal.md) | The store's age must say so too | Retired mailboxes are asked for up to seven more runs |
| the edit that the device's own slot announced will not come | The doubt `twin-ahead` ended by itself | Only `forks ack` ends it | None: the alarm stands as long |

**The third row was rejected once,** because a plain recovery from an old backup then makes reads exit 7. It trades a silent wrong answer after three mishaps for a question after one. The question wins: it costs one command, and the other a password. That deleted a key of the keep, and two functions that compared clocks.

**Where a clock still counts.** An expired slot of unknown owner is not held against a peer that answered in the last week, since the slot is older than that. The doubts `copy-ahead`, and `unopened` after new keys, end with the deposit that raised them.

**A check that was too loose.** Keeping a restore's doubt [until an awaited peer answers](bugs/renew-with-a-peer-away-ends-the-doubt.md) had been undone, because the simulator called four scenarios false alarms. The check was wrong: a newcomer has only what its restored sponsor gave it.
The first mended check excused almost any such alarm, and caught neither of two planted ones. The present one names each cause, and caught both in the study.
