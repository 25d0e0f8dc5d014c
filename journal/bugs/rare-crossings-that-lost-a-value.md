# Rare crossings that lost a value, or showed a wrong one

State: fixed

**Found by** a model, with [random scripts of commands](rare-scripts-that-the-model-rejects.md).

| How it showed | Cause | Fix |
|---|---|---|
| Seed 2052431: a value that an undo brought back went with a purge | An equal, accepted value stayed, so the undo wrote none | It writes its own |
| A thief discards a value and purges the history. Accepting all erased it | His purge and kept copy were offered without the discard | Neither is offered |
| After two moves, a purge erased an old value that it had not seen | The second move marked the first one's line as seen | The mark must have been there before |
| A follower's purge ended another restore's old values, in three ways | Moved writes are found by date and value, and past reserves share both | Tickets tell which were moved, and each has one counterpart |
| After a checkpoint, a list voided the copy of a write that it had spared | With the original gone, any listed write was taken for that one | The list must name all writes, or show a successor |
| A follower had discarded a value and purged the history. Another brought it, and accepting all erased it | The list came without the discard | It names no such value |
| A purge of the history parted twins | Its kept path ended both of theirs | It ties them |
| A follower's old password was current beside its successor | It was held twice, and only one was replaced | The successor replaces both |

The lesser ones kept a purged value, or let a checkpoint change a listing.

**Cost.** A purge of the history now lists every change that its record has had, at 28 bytes each. A move writes 8 more bytes for each acceptance and dropped reserve.

**Tests.** `TestMendedScripts` in `lab/edits`, with a named script for each.
