# What an edit has seen, and what is no edit

**Decision.** A purge erases by name. A purge of the history writes no value again. An undo lists what it puts back. Copies of one write outdate each other. None of this changes which writes are dead.

## The problem

Model testers found eight faults with two causes. Purging a history, accepting, undoing and moving all wrote old values as new changes, and readers guessed which was which. And "seen" meant a lower clock or an equal value.

Devices check each other's checkpoints by a digest of the live writes. Any new rule of death would make 0.6.0 and this release raise `disputed` against each other, or need [another gate](version-gate.md).
So each fix had to be something that 0.6.0 merges to the same digest: flags and keys that it keeps and ignores, and rules about history or about what is shown.

## The ways

Only those in bold were built. The others were reasoned.

| For | Way | Result |
|---|---|---|
| A history | Write the values again, each naming its original, and let it die with that | Another digest. And a snapshot forgets a purge, so a copy that comes after one would still revive the record |
| | A purge with no parents and a clock | 0.6.0 would erase a present value once a crossing edit replaced it |
| | **List the writes to erase** | Whatever crosses it has the effect that it would have had. The values keep their authors and standing, so a purge no longer vouches for a thief's |
| A record | Name the changes, and keep the clock for 0.6.0 | That release would still erase unseen values, and its checkpoint would take them from all |
| | **Name them, with the clock 1** | 0.6.0 erases what a purge names above its clock, if that is not 0 |
| What is left | Only `undo --paper` finds it | It would be lost after 30 days, or stay in snapshots where nobody sees it |
| | **Show it in the trash** | `history`, `restore`, `export` and `trash empty` need no new case |
| Accepting | Give all acceptances of a write one ID | Their bytes differ by what each device had. A salt that can be derived also lets an ID confirm a guess of an erased value |
| | **Leave outdated ones out of the heads** | 0.6.0 shows the conflict that it always did |
| Undoing | A flag on an undo's writes | It cannot tell which of two equal saves was put back |
| | **List the writes** | |

## Wrong guesses

- I first left a removed field's removal in place, and hid it. An old test wants the name gone from the snapshot. So it is replaced by another, which the purge names.
- A discarded held value cannot die without what it would have replaced. So that one present value is still written again, and [can outlive a purge](bugs/a-copied-value-outlives-a-purge-that-saw-its-original.md).
- I first left a move out of the log. A thief could have set its flag to hide an edit. It is listed, as `copy`.
- One known fault of old stores seemed cured, but only because the simulator's stand-in for an earlier release had begun to purge by name. It purges by a clock again, and the fault shows.
- Names cannot reach across an edit that was given up. A snapshot that lacks edits still notes a clock, and a device that has given some up still purges by one.

Random histories, 6,000 to 15,000 for each property, found more mistakes of mine, each once in thousands. The worst: a purge of the history could end a twin's value, through a discarded held one that named both.

## Beside 0.6.0

One run of the real programs had a device on each release. They crossed purges, purges of histories, an undo and two acceptances, and each then wrote a checkpoint. Neither raised an alarm, and no value was lost.
Until it was upgraded, 0.6.0 showed the second acceptance as a conflict, and did not list the record with only old values. By a reading, its checkpoints still drop a replaced held copy, as they always did.

## The price

A purge of the history leaves 28 bytes for each change that the record had, until its next one. An undo adds a change, with 28 bytes for each value.
Purges by earlier releases went on erasing by their clocks, until [they were read by name](bugs/a-purge-by-a-clock-erases-what-it-never-saw.md) where that can be proved.
