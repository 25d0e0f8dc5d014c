# A device that misses a move for a week calls its edits left

State: open

**Found by** a model tester, on the real programs.

**How it shows.** The laptop moves to a new paper key, and the NAS follows. The tablet is off for eight days. It then saves a password, and its `sync` calls that left, though no device reads those mailboxes any more. The edit stays local-only on the tablet, and comes with `join --follow`. After six days the tablet is told.

**Cause.** Word of a move is an edit, which expires in the old vault's mailboxes after a week. Nothing leaves it again, since the old store can only be read. To the tablet its peers look like devices that are switched off, for which an edit is rightly left.

**Suggested fix,** not tried. The mover keeps its old slot key, and leaves a small head again each week until every device has followed. That keeps a key of the old vault in use after a theft, so it needs a design.

**Test.** `TestADeviceThatMissesAMoveCallsNothingLeft` is expected to fail.
