# Copies of a record keep what their authors had seen

**The problem.** [Which name and site a secret goes with](sides-of-a-login.md) is read from the parents of its change. A move, a follower and `undo --paper` write a record anew, under parents that only order each key's values.
A model tester found a bank's password given to a forum after `join --follow`, and one account given another's password after each of the three.

**The check.** `TestCopiesOfALoginPairAsTheOriginalsDo` has two devices edit a login apart, and compares what each site is given by a plain sync and by each kind of copy.

| Histories of 1,000 that pair otherwise | Before | With the note |
|---|--:|--:|
| two moves | 63 | 0 |
| a follower, and `held accept` | 147 | 0 |
| an undone purge | 159 | 0 |

They include those that only lose or gain the question about [edits that cross](items-kept-whole.md#edits-that-cross). The first column is from a form of the test that also compared names where values are set apart.

| Option | Why not |
|---|---|
| Give the copies their true parents | A write replaces its key in every parent, so this changes the merge. A move keeps current values out of all parents for that reason |
| Group copies by their time and edit | It restores what was saved together, and not what its author had seen from earlier edits |
| Store each side's fields | It would keep secrets under a key that a purge of the history does not know |
| **A note of pairs of change IDs** | |

Only the last was built. The note has 16 bytes for each copy and for each change that it had seen directly, and nothing reads it but the pairing. An acceptance is found by the ID of its held change, which it keeps through a snapshot.
A move leaves the note out where one device wrote the record and left no conflict, since those changes are taken to be in one line.

**Wrong guess.** The note alone does not tell edits that crossed from a history that had been purged before the copy. So a move and an undone purge still list the crossed pairs themselves.

**What remains.** Where one side's password is set apart as another site's, the name that was saved with it stays, beside the other side's password: 1 of those 1,000 undone purges. In 1 of 4,000 histories with a follower, two one-time codes of one site that were in conflict went with the other name. Records that 0.8.0 moved have no note.
