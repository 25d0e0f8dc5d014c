# A simulator for the sync core, and what it found

**Decision.** The real core runs on a simulated clock, disk and network, with real cryptography. A seed writes its whole script first,
so a failure can be shrunk by dropping lines. The checks trust only the bytes on each disk. [docs/develop/simulator.md](../docs/develop/simulator.md)
has them as they stand. The floors and trails below were version 1's, which [exact-history.md](exact-history.md) replaces.

**Problem.** The core was written before any of it had run. Its hard cases need a restore, a checkpoint and a partition
to fall within milliseconds of each other, or a year to pass. Real processes reach few such cases and replay none.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Random runs and scenarios | one language: a seed writes a script up front, with every command optional | a generator that looks at the state. It wastes fewer commands, but its runs cannot be shrunk by dropping lines. Most failures shrank from 30-90 lines to under 15. |
| What the checks trust | the bytes written to each disk, and the values that the script set | the core's counters, which were themselves wrong in several of the bugs below |
| Variety | each seed draws one to five kinds of trouble | all kinds in every seed; not measured |
| HPKE's own randomness | a seeded sender in `lab/derand`, opened by the standard library | a process-wide seeded reader, which rules out parallel runs |
| Cryptography | real; verifying signatures is 35% of the CPU | stubs, which would hide a skipped check |
| Membership orders | whole cores exchanging bundles | `membership.Build` alone, which sorts its input and so cannot depend on order. The order matters in what is *stored*. |

We expected map order to leak into the core's output. No second run has differed in a byte.

## The main finding: a floor cannot see a branch

The first 2,500 seeds gave 139 failures. Most had one cause. A checkpoint erased by sequence number, and a restored or
cloned device uses numbers twice. Edits on the other branch were lost, or shown as synced because a peer held their
child, and two checkpoints with equal numbers hid each other.

| Option, weighed on paper | Why not |
|---|---|
| Numbers that follow the clock | clones and wrong clocks still collide, and the graph indexes by number |
| Do not erase while a branch is known | the branch is usually made after the erasure |
| Keep every erased hash | 8 MB per million edits |
| **Keep short hashes of each author's newest 256 revisions** | chosen: about 22 bytes each, 2,048 at most |

With these trails, "does this checkpoint include that revision" has the same answer on every device. The change, with
the first fixes below and one to the simulator, took failures from 139 of 2,500 to 54 of 2,000, and later ones to 4 of 3,000. Two guesses on
the way were wrong. Refusing to erase while an attachment was still expected left a device waiting for a chunk that the
others had purged; the statement now reports the gap instead. Lowering both floors to the fork when two bases differ
revived a purged value; the floor now asks the trail about each revision.

A branch more than 256 revisions under a floor is still judged by clocks and acknowledgements.

## Every core bug found

| Effect | Cause | Fixed in |
|---|---|---|
| Lost edit | a checkpoint replaced one on another branch, or hid a branch's edits, by number alone | 76e9453 |
| Lost edit until the next change | orphans were not written again when a restored device had been refilled | 76e9453 |
| Wrongly synced | a peer's tip vouched for a parent that lay under that peer's floor | 76e9453, fbaa564 |
| Wrongly synced | an edit was erased before any peer had it, or before its attachment had left | 76e9453, 227c57a, 86ffb18 |
| Wrongly synced | a peer's number on another branch counted for erased edits | 8a2c764, 199329b |
| Purged value back | two bases on different branches | 64e7a2e |
| One head, different records | a keep named one branch of an erased chain | 64e7a2e |
| Heads apart for good | a sound checkpoint was refuted, for a branch erased here or a keep yet to come, and never tried again | 199329b, 64e7a2e |
| Heads apart for good | a base that lay under the reader's floor was never fetched, or needed keys that rested on it | fbaa564, 64e7a2e |
| Acts apart for good | a removal learned from a dismissal was never passed on after a recovery | 3338926, fbaa564 |
| Never meet | each device left another mailbox of a short list | 3338926, 64e7a2e |
| Restored for good | a stop while waiting to jump the counter | 76e9453 |
| Up to 10 minutes late | the wait between a clone's jumps outlasted the clone | 76e9453 |
| Stalled | one peer's missing snapshot held up revisions from all | fbaa564 |
| Never erased | each author of concurrent checkpoints rested on its own alone | 199329b |
| Never told | a removed device's pokes drew no dismissal; a void approval was not explained | 227c57a, 64e7a2e |
| False alarm | a crash between new keys and their mark looked like a restore | 227c57a |
| Storm | two devices that could not merge answered each other's `diverged` at network speed, with a write each time | 8a2c764 |
| Never silent | devices asked each other for a lost chunk, 10,000 messages an hour; later, each answer restarted the pokes | 76e9453, 8a2c764, ffd6a73 |
| Purged value back | an orphan was written again beside its purge, or a snapshot left out a branch whose checkpoint came later | [a redesign](branches-under-checkpoints.md) |
| All records unreadable | a checkpoint was adopted before its key had been granted | b95b68c |
| One head, different records | a keep of one branch lifted held edits of another, once erased | each trail step names its parent |
| Over 30 s beside an honest relay | lying paths were tried in turn at 8 s each; our first fix let one that answered with nothing stay first | paths take turns |

Nearly all of the first ten need a restore or a clone beside a checkpoint. Scripts make checkpoints every 4 or 9 edits,
where the product waits for 1,000 or a purge.

## Large runs

Each fix shifts the timing of every seed, so each row is a fresh sample.

| Commit | Seeds | Failed | |
|---|---|---|---|
| 64e7a2e | 100,000 | 27 | fixed one by one |
| 41c06d0 | 100,000 | 6 | led to [a redesign](branches-under-checkpoints.md) |
| 934cab2 | 150,000, with stricter checks | 6 | five faults of the product, and one of the check |
| a build between commits, near 35b4f41 | 120,000 | 113 | 109 false `disputed` alarms, one failure to converge, and three races in the check |
| the same, with a thief's false checkpoints | 20,000 | 26 | two failures to converge; the rest conceded to a thief, or fixed above |
| 49b6caf | 120,000 | 0 | |
| the same, with a thief's false checkpoints | 20,000 | 0 | |
| 29536ac | 102,000, and 12,000 with that thief | 0 | |
| b090b47 | 100,000; 10,000 with [running copies](running-copies.md); 20,000 with a lying member | 0 | a reader then found [three faults](review.md#a-third-reading) |
| 6b3acb9 | 100,000; 5,000 with running copies; 12,000 with a lying member | 0 | all 26 planted bugs caught, and the control passes |
| 6ceec6f | 10,000; 2,000 with running copies; 5,000 with a lying member; 33,349 membership orders | 0 | |

## Membership orders

At c448a77, `keystead-lab sim membership --depth 4` passed 33,349 orders from four devices, 29,724 from three and 8,129
from two, with pairings up to four. They found no bug. Depth 5 was started and not finished.

## Planted bugs

At c448a77 all 18 were caught, and the unchanged control passed. Each ran 100 seeds and every scenario.

| Bug | Seeds that failed, by check | Scenarios that failed |
|---|---|---|
| Revision signature unchecked | 1 `authentic` | 1 |
| Body hash unchecked | 6 `authentic` | 1 |
| Statement signature unchecked | none | 1 |
| Peer's receipt unchecked | 3 `false-alarm` | 1 |
| Removed device still heard | 5 `authentic` | 2 |
| Forgery not logged | 6 `authentic` | 0 |
| Acknowledged before fsync | 100 `monotonic` | 54 |
| Counter lease not saved | 50 `false-alarm` | 22 |
| Numbers compared without hashes | 5 `synced`, 7 `fork` | 5 |
| Attachments left out of synced | 11 `synced` | 3 |
| Divergence not flagged | 88 `fork` | 13 |
| Swapped folder not noticed | 5 `monotonic` | 1 |
| Restarted mailbox convicted | 10 `false-alarm` | 1 |
| Old key kept after a removal | 38 `secret` | 6 |
| No keep signed | 1 `lost-edit`, 2 `converge` | 2 |
| Orphans dropped | 1 `lost-edit` | 2 |
| No retry after silence | none | 1 |
| Retries never slow down | 2 `silence` | 0 |

Two were caught only by a scenario and two only by seeds, so both are needed.

## Where the checks were wrong

- The driver lost a flush when a connection closed during one, so a device seemed to hang.
- Setting a field also replaces a held value of it. The model had called that a lost edit.
- An edit that the core had written again, and shared, was counted as not shared.
- An edit whose key no survivor was ever given cannot be read by them. The model now excuses it.
- A value on a branch that a descendant deletion had put in the trash was called lost.
- A removed device was required to know within 30 s without speaking. The promise is about paired devices.
- The idle budget began at 60 messages an hour, a guess. Runs with a dead peer sent up to 138, and the loops above sent
  over 3,000, so it was raised to 200. The product has since grown quieter, and it is 60 again. Two scenarios require exactly 0.

An early shrink had no bound on a run's work, and two of them grew to 36 and 22 GB.

## Keeping the planted bugs caught

The table has grown to some 270 entries. Four whole runs in two hours each found entries that were no longer caught, for three reasons:

- **Timing moved.** A scenario sprang its trap in a few seeds only, and a change to the exchange moved those. Such rules now have a unit test or a surer scenario.
- **A later rule covered the same fault.** The test then had to reach what only the first rule does.
- **A seed failed anyway.** Seed 68 had a jam of its own, and so "caught" whatever nothing else did. A run now counts only if it passes without the bug.

Trying first what caught a bug last time, and building only the simulator, leaves a whole run at about 39 minutes of processor time.

## A planted bug that escaped

At 1c0eb2a the planted bug "nod's proof unchecked" passed the simulator, though five tests of the core fail on it. `replayed-up-to-date-reply.txt` caught it in only 29 of 40 seeds, and
changed timing had moved its first seed among the others. `replayed-up-to-date-replies-of-many.txt` catches it in 40 of 40. With it, 22 of the 26 planted bugs were tried and caught; the last four, all of checkpoints, were not run.

At that commit 25,000 random seeds pass, 2,000 with copies, 6,000 with a lying member, and the membership orders to depth 4.
