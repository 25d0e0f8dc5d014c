# One device keeps an absent peer's backlog

**The problem.** Each device that saved uploaded all that an absent peer lacked, to three mailboxes, though another had left the same pages there. Another's deposit counted only if it had everything, and one's own new edit ends that. Two smaller costs had the same root: each wake read the sleepers' heads again, and cut the backlog into pages for each answer of each mailbox.
The rules are in [the specification](../docs/spec/sync.md#suppliers), which calls that device the backlog's supplier.

## Options

| Option | Result |
|---|---|
| Trust the last complete head (an earlier trial; not measured again) | 1,764 to 33 kB at 1,000 edits. But a head lists parts that may never have arrived, two devices could rely on each other, and nobody knew when the pages expire |
| Also leave no attachments for a device in a drawer (the same trial) | 1.23 MB a day, but it drops files. It also showed [a loop](bugs/two-mailboxes-hand-each-other-the-turn.md) |
| The mailbox renews what a check-in keeps | Not built: it would break its promise of seven days at most |
| The mailbox lists each slot's parts in its answer | Not built. It would save the dial below, but changes the servers' protocol |
| **Read the keeper's head, and ask the mailbox for each page's size** | Chosen. An empty range does that with today's servers |

Each device remembers the date of each of its parts, and a head says when its first page expires. That one date tells the owner until when an edit is left, picks which of two keepers gives way, and lets a renewal go on where it stopped.

## Each change's gain

The misses below [have been traced since](what-an-absent-device-costs.md).

`keystead-lab link drawer --count 3` gives the phone's bytes in a wake that saves one password, as the worst of three. Each row is one run, on a busy machine.

| Edits behind | 0 | 1,000 | 3,000 | 10,000 | 10,000, laptop off |
|---|---|---|---|---|---|
| 0.7.0 | 24 kB | 1,741 | 3,870 | 8,442 | 266 |
| With a keeper | 25 | 62 | 77 | 115 | 63 |
| Its own head is read only before a write, and is no sign of a copy | 25 | | | 106 | 56 |
| The sizes are asked when the backlog comes, and the keeper's head is read once in a sync | 25 | 39 | 25 | 55 | **72** |

The target is 60 kB, which the last column **misses**. The floor is the 24 kB of a save with nobody behind. The rest is the keeper's head from three mailboxes, and a connection to each once this device's own share passes 4 KiB. The fall to 25 is a run in which the keeper had not written between the wakes.

| Processor time at 10,000, in ms (0 behind: 49; 86) | An empty wake | One that saves |
|---|---|---|
| 0.7.0 | 376 | 1,035 |
| With a keeper | 395 | 429 |
| Pages are cut once | 287 | 438 |
| Local-only edits are counted without asking about each revision | 210 | 393 |

The target of twice the time with nobody absent is **missed**. A profile of the third row has 40% in merging the records, 24% in that count and 8% in the plan. It leaves out the opening of a store in which nothing has been erased.

`link asleep` gives an empty wake after a purge. A device now stores that a peer's letter asked for nothing, and does not read it again. With 3 of 5 asleep that took 20.4 kB to 13.2, and the worst from 27 to 21. With 30 of 32 it took 357 kB to 39, and 47 at worst. The targets of 8 and 15 are **missed**; the floor with five devices is 6.9. The rest is not traced. Its size is that of the laptop's head from three mailboxes, so the laptop probably writes between the wakes.

| `bench year`, kB a day | One lost | None lost |
|---|---|---|
| Days 31 to 180, mean (0.7.0, not measured again: 3,450) | 2,672 | 984 |
| Days 31 to 58, mean | 1,556 | 670 |
| Their median day, which has no weekly upload | 814 | 526 |

The target of no more than with none lost is **missed**, by half. Nothing is dropped.

`doctor` beside an absent peer waited 3.1 s, and now waits only for a peer that may be there.

## Wrong guesses

- A bundle's size was taken for the backlog's, to report the weekly upload apart. That left 154 kB a day for four devices, which cannot be. The median day replaced it.
- The first rule for sleepers' heads passed in the simulator and gained next to nothing on the programs (339 kB with 30 of 32 asleep), whose heads also list their acts.
- Empty wakes first rose from 7 to 38 kB, and the keeper was suspected. A device was reading its own head with nothing to write, and took that for a sign of a copy.

## Faults

The scenarios named `keeper-*` have it die, expire, be removed, restored, lost or hidden, and fail its reader. Four rules have planted bugs. No scenario has a keeper that is a browser or copied.
Random scripts seldom reach 32 KiB, so 440 fresh seeds ran with 1 KiB in its place. Two failed, with one seed, of which the plain run fails in the same way without this change.
One price has been mended since: [an edit waited if its reader removed the keeper](bugs/an-edit-waits-if-its-reader-removes-the-keeper.md).
