# A device leaves a slot only when all in it is kept

**The problem.** `sync` says that an edit is left for the others, and its only copies are then the author's disk and its mailbox slots. A restore takes the first. The restored device then [wrote over the second](bugs/a-restored-device-overwrites-its-left-edit.md), or [abandoned it with new keys](bugs/a-left-edit-behind-a-forgotten-removal.md), whenever the history could not take the edit at once.

**The rule.** A device leaves a slot of its own keys, present or earlier, only when all in it is in its history or on its disk. What is only on its disk goes back into the slot, since the next restore erases the disk again.

- A revision without its parents is **parked**, with its chunks. It is deposited again in marked pages, so a peer with the parents takes it even if the author dies.
- It joins the history when the parents come. Once every peer has answered without them, an edit is held.
- Under earlier keys it is held at once, since a thief may have written it. Its key grant is taken, and a removal is named.
- A part that is superseded stays until the mailbox has its successor.
- Nothing is dropped for want of a key. If not even the paper key opens it, its doubt ends, and comes back with the next grant that names its key.

| Option | Why not |
|---|---|
| Refuse to write until the parents have come | The peer with the parents must first hear of the restore, and may hear only through that slot |
| Store the edit, and write over the slot | A second restore loses it. A draft did that for a locked device, and lost one edit in 86 runs |
| Hold an edit of earlier keys, and leave its slot unread until the parents come | Each `sync` held it again and exited 4, also after `held accept` |
| A new identity for each start | A disk that is put back cannot know it, so each command would need one, and a box has 64 slots |
| Keep confirmed edits in the slot too | Not tried then. [It has since been done](a-confirmed-page-stays.md), which narrows the limit below to edits that were not left in the last week |

**Numbers.** A harness has real devices take turns through one to seven mailboxes for 30 turns, while servers die and disks are put back. These rows are from an earlier study by a model:

| Programs | Disks put back | Runs | Restores | Runs with an avoidable loss |
|---|---|--:|--:|--:|
| without parking | the first, just after it left an edit | 9 | 53 | 5 |
| without parking | any | 24 | 130 | 2, and 1 with a missing key |
| with parking | the first | 31 | 150 | 0 |
| with parking | any | 39 | 197 | 0 |

These were measured again on fresh seeds, with jumps of days. A third or more of the runs take new keys at once after each restore:

| Programs | Runs | Restores | Left edits | Runs with an avoidable loss | Runs that met the limit below |
|---|--:|--:|--:|--:|--:|
| with parking | 147 | 630 | 3,039 | 0 | 2 |
| with the later fixes; a disk may also forget its own removal or change of servers | 88 | 385 | 1,811 | [1, since fixed](bugs/a-check-in-drops-a-left-edit.md) | 2 |

In the first row, one more run reported an edit that was held, and two ended with a suspended device, which still had its records. The harness was mended for both.
The study once saw `sync` keep exiting 4, and guessed that an edit was parked again at each run. So each is parked only once. No run here showed it, but for a device whose only peer was suspended, and no script fails without that rule.

**The limit.** A peer confirms an edit, its author empties the slot, and then both disks are put back. No copy is left, and there may be no sign. Every byte is as if the edit had never been made.
