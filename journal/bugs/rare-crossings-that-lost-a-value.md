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
| Accepting all made a follower's old password current | Its past reserve was brought as a value | It comes as a past reserve, if the history was purged |
| Accepting all undid an acceptance, or removed the value | What a held purge of the history had written was offered as an edit | It is not offered if it rests on a held discard |
| A held purge of the history, accepted alone, erased a value that was present then | Its list named the original of a kept write | The list spares that |
| A discard took an old value along | It dropped every equal past reserve | It spares one that the record has had |
| An accepted field went with a purge that had seen only another accepted | Both reserves were one change, with one stub | Each is a change |
| An acceptance lost to a discard that both kinds of purge followed | The held edit's live mark earned it a stub | It gets none |
| After a move, a replaced password was in conflict with its successor | A follower brought a second acceptance of one write | Brought acceptances leave tickets, and outdated ones stay behind |

The lesser ones kept a purged value, or let a checkpoint change a listing.

**Cost.** A purge of the history now lists every change that its record has had, at 28 bytes each. A move writes 8 more bytes for each acceptance and dropped reserve. A restore writes a change for each field, where it wrote one for all; that was not measured.

**Tests.** `TestMendedScripts` in `lab/edits`, with a named script for each.
