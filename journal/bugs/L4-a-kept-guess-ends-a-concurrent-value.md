# A guess that a checkpoint has kept can move a concurrent password into the history

State: fixed

**Found by** a reading, as what is left of [accepting a salvaged value](L4-salvaged-value-with-a-broken-line.md) and of [salvaging](S1-salvaging-ends-a-concurrent-value.md). No seed and no run of the programs has shown it.

**How it shows.** A thief's purge breaks the line of a value that is later salvaged, and takes a concurrent password too. The holes are given up. Only then does an edit come that replaces the salvaged value,
from a device that has been silent for a week and has not heard of the removal. The concurrent password goes into the record's history, where it should be a conflict. It is not erased.
The same happens if 49c67af salvages or accepts the value, or if the other is an attachment that the accepting device lacks.

**Cause.** The checkpoint keeps the guess as a parent of the salvaged change, and every release passed any blow on to every parent.

**Tried.** Keeping no guess brings a purged password back when the late edit is a purge (`purge-of-a-hole-then-its-copy`), which is worse.

**No choice of parents is right.** Take two histories that differ only in what the thief's purge has erased. In one the salvaged value had replaced the other, and the late edit is a purge, which must end both.
In the other the two were concurrent, and the late edit is a save, which must end one. The checkpoint's author holds the same in both, and writes before the late edit exists.
With the parent the second goes wrong, and without it the first. So keeping the guess only where no other value is live does not help: the guessed parent is that value. This is an argument, and no further code was tried.

**Fix.** The merge now tells a guess from a parent (`records/guesses.go`). An edit leaves the guessed value alive, so the owner sees a conflict. A purge that reaches the salvaged write, directly or through later ones, still ends it.
A snapshot keeps the replaced salvaged write while the guessed value is alive, so that a purge after that checkpoint finds the way. Two more cases of the kind went with it: accepting a held edit that had replaced the salvaged value,
and a held copy that took a guess as a plain parent. The second was found by reading, and has no test of its own.

**Stored checkpoints.** The merge was left alone at first because 49c67af would have disputed ours. Older releases no longer sync edits, but a store can have one of their checkpoints that it has yet to check.
If the digests differ and there are guesses, the device merges again by the old rule, and accepts an exact match. That gives a liar only what an ordinary edit would: the value in the history.
A value that such a checkpoint has already put in the history stays there.

| Not taken | Why |
|---|---|
| Write the guessed value again, as accepting did | A later purge by the absent device would not name the new write |
| Let any purge with a higher clock end the guessed value | One that was concurrent with both values would erase it |
| Excuse every mismatch beside a guess | A false replacement would then be used with no alarm |

**Tests.** In `keptguess_test.go`, `TestEditAfterAKeptGuessSparesAValueThatItNeverSaw` and the one on accepting failed before. `TestAPurgeEndsAGuessedValueWheneverItComes` guards the other side.
`TestACheckpointThatTrustedAGuessIsNotDisputed` fails without the second merge, whose digest was compared with the old code's.

**Cost.** Where the guess was right, the replaced password is in a conflict. A change takes 8 more bytes in memory. Speed was not measured.
