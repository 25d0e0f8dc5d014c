# A checkpoint is a set, not a number

**Decision.** Replaced by [exact-history.md](exact-history.md). What follows is how version 1 worked, and why.

**Problem.** Nine simulated histories failed: an edit wrongly shown as synced, purged values back, one head with different
records, a false alarm, and endless chatter. We had fixed 27 like them one at a time, and each fix brought others. Traced
side by side, five had one cause.

A device that rested on a checkpoint took every revision up to its sequence numbers as held. A restored or cloned device
uses numbers twice, so its revisions were dropped and written again as copies. Peers accepted children whose parents they
never had, a copy could race with the purge of its original, and a snapshot could hold a deletion without the write that
it deleted. Trails already said exactly which revisions a checkpoint had, but only the rescue asked them.

| Option | Verdict |
|---|---|
| Go on adding cases | `hidden`, `branchesFrom`, `pendingBranch` and `onlyExtends` were each such a case |
| A random ID for each run of the program, in every header | exact, but it changes every hash and reference, and grows with each command |
| Sequence numbers that follow the clock | right for restores, wrong for clones |
| Keep every erased hash | exact, and unbounded |
| **Let "is it held?" ask the trail** | chosen |

A revision that a base lacks is now stored and sent like any other, whatever its number. The set of revisions is closed
under ancestry again, so the records are again a function of it, and those four functions are gone. Trails grew from 256
revisions an author to 8,192 shared among them, 180 kB at most. Stores of the first release open as they are: if one holds
a revision whose parent was dropped, it asks for a checkpoint.

No bounded state can be exact for all of history: any start of the program may follow a restore, and only the main line's
later hashes could tell the branches apart. Copies remain for branches older than the trail. With trails cut to six steps,
1 of 3,000 seeds still fails (2607): two bases cannot tell which old values they share, we keep rather than lose, and a purged one returns.

The other four of the nine had causes of their own:

| Seed | Cause |
|---|---|
| 313491 | a checkpoint left out an edit of a removed device, whose key a peer had yet to pass on |
| 15620 | a dead peer's deposit held a receipt from before a reset, and each reading set off check-ins |
| 403460 | devices poked a checkpoint's author for a chunk that it was itself asking for |
| 40580 | not diagnosed; it passed once the rest was fixed |

## One head, different records

Whatever its cause, that state used to last for ever: one device had erased its history for a checkpoint, and another had
refuted it. A simulated thief who signs false checkpoints reached it in 20 of 20 runs.

| Option | What happened |
|---|---|
| The refuter writes a checkpoint, and devices that had taken theirs on trust yield | built (0075678). With short trails, two groups corrected each other over and over, and 7 of 2,000 seeds failed |
| Everyone takes whatever a peer rests on | on paper: converges, and lets one lie empty every device |
| **The refuter adds the other's extra values as held, and everyone takes a correction that loses it nothing** | chosen. Each round adds values, so it ends. 3 of 4,000 failed, two of them faults of the check |

We first believed that refuting protects against a thief. It does not: he can claim a gap, or simply purge. It protects
against bugs and old branches, and tells the owner.

The alarm took three tries. Raised for any disputed checkpoint, it named honest devices in about 1 seed of 1,000, because two devices can rightly
differ on whether a removed device's edit is held until a keep arrives. It is now raised only for a value that one side has never seen.
Review also found that a snapshot in a "later format", which we spared, let a thief block the vault for good.

## What the next 270,000 seeds found

| Effect | Cause |
|---|---|
| Two restored devices never converged | each took the other's higher tip to lead to the branch that it lacked |
| Local-only for good | a peer's acknowledgement named a base that had been dropped here, and nobody asked again |
| An edit stayed held | it was erased during its author's suspension, and no keep could name it afterwards |
| Never met, or never told of a removal | the only shared mailbox was one that a single side had convicted |
| Stuck after nine restores of one backup | the limit on an author's open branches, which copies had hidden |
