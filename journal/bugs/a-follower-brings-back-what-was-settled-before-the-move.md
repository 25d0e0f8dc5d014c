# A follower brings back what was settled before the move

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** A device purges a record, or accepts or discards a held value, and moves to a new paper key before another has heard of that. The other follows, and the values are held in the new vault, even after `purge --now`.
None is current unless it is accepted. A value that is thus accepted again conflicts with its successor. Syncing all devices before the move avoids it.

**Cause.** The new vault has a ticket for each change that it took, and none for those that were gone.

**Fix.** The first device also writes tickets for all that it has settled, and for what the purges in its stored edits name. None of those is erased before every member has it. A follower's own purge, which used to be dropped, is now held.

**Not chosen.** Noting each author's last number: a restored disk can have other edits under the same numbers, which would be lost.

**Cost.** Up to 8 more bytes for each change, and a move reads all stored edits and snapshots.

**Tests.** `TestCarriedWrites` in `lab/edits`.

**Partly undone.** Tickets for purges and discards caused five losses, so those values [come back as held again](../what-a-follower-brings.md). An accepted value still does not, and a follower's own purge is still held.
