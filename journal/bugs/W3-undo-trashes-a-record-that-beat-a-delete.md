# `undo` of a delete and a restore put the record in the trash

State: fixed

**Found by** a model tester (the last fixes to undo, joining and removals): `undo-trashes-a-restored-record`. It came with the fixes to undo since 49c67af, which passes.

**How it showed.** A laptop's edit had crossed a phone's delete, so the record was live, and a checkpoint followed. The owner deleted the record, restored it and undid both: it went to the trash, with exit 0.
If he only deleted it, undo refused.

**Cause.** To tell whether the record had been in the trash, undo guessed past the phone's forgotten edits, and took the laptop's edit for one that the phone's delete had seen.
It is the wrong guess of [another fix](W3-undo-overrules-a-delete.md), in a second place.

**Fix.** Both places ask one function, `crossed`, which counts only a line that is known. In doubt the record stays out of the trash.

**Test.** `TestUndoOfADeleteDoesNotGuessThatAnEarlierOneHadSeenAnEdit`.

**Cost.** Not measured.
