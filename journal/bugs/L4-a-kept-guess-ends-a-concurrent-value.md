# A guess that a checkpoint has kept can move a concurrent password into the history

State: open

**Found by** a reading, as what is left of [accepting a salvaged value](L4-salvaged-value-with-a-broken-line.md) and of [salvaging](S1-salvaging-ends-a-concurrent-value.md). No seed and no run of the programs has shown it.

**How it shows.** A thief's purge breaks the line of a value that is later salvaged, and takes a concurrent password too. The holes are given up. Only then does an edit come that replaces the salvaged value,
from a device that has been silent for a week and has not heard of the removal. The concurrent password goes into the record's history, where it should be a conflict. It is not erased.
The same happens if 49c67af salvages or accepts the value, or if the other is an attachment that the accepting device lacks.

**Cause.** The checkpoint keeps the guess as a parent of the salvaged change, and every release passes any blow on to every parent.

**Tried.** Keeping no guess brings a purged password back when the late edit is a purge (`purge-of-a-hole-then-its-copy`), which is worse.

**Why the merge was not mended.** The cure is for a guessed parent to take only a purge's blow. 49c67af would merge the same checkpoint and edit otherwise, and each release would raise `disputed` against the other's next checkpoint.

**No choice of parents is right.** Take two histories that differ only in what the thief's purge has erased. In one the salvaged value had replaced the other, and the late edit is a purge, which must end both.
In the other the two were concurrent, and the late edit is a save, which must end one. The checkpoint's author holds the same in both, and writes before the late edit exists.
With the parent the second goes wrong, and without it the first. So keeping the guess only where no other value is live does not help: the guessed parent is that value. This is an argument, and no further code was tried.

**Made rare.** The guess is made only when holes are given up, and those came from erasing to a thief's checkpoint on a timeout. [That is gone](../erasing-by-agreement.md).

**What is left.** The merge is unchanged, and frozen. It is still reached by a vault that was upgraded with holes, and by a device to which a thief's own program has handed a false base. [A checkpoint that outlives all who agreed to it](L12-a-checkpoint-outlives-all-who-agreed.md) leaves holes too. The password is then in the record's history.

**Tests.** `TestAThiefWhoIsHeardAloneForAYearCostsNothing`, which fails on the old timeout. `TestEditAfterAKeptGuessSparesAValueThatItNeverSaw` requires that the password is not lost, and is expected to fail where it requires that it is current.
