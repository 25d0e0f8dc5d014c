# A device that is killed just after `sync` forgets what it has promised

State: open

**Found by** a model, in the simulator, while testing [what displaces a left edit](word-of-removals-displaces-a-left-edit.md).

**How it shows.** `sync` through a daemon calls edits left, and the daemon is killed within four seconds. Its readers then come to lack more than the quota, and some of those edits give way. They are lost if their author is too.

**Cause.** The note of a promise is saved lazily. By reading, a restore of the author erases it too, though two such stories lost nothing.

**Suggested fix,** not tried. Save the note before `sync` answers, which costs one more flush for each. That does not help after a restore: there the device would have to take all that its slot offers for promised.

**Test.** `lab/sim/known/a-kill-erases-a-fresh-promise.txt` is expected to fail.
