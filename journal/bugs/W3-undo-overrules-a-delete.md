# `undo` of an edit that had crossed a delete overruled the delete

State: fixed

**Found by** a model tester (the fixes to the record commands): `undo-leaves-deleted-record-back`. 49c67af has it too.

**How it showed.** A phone's edit crossed a laptop's delete, so the record came back with a conflict on `@state`. After that edit was undone, the record was live with its old password, and the conflict was gone.

**Cause.** Undo did not count the mark by which a plain edit beats a delete, and its own mark then replaced the delete.

**Fix.** It works out the states that would be left without the undone edits. If a delete had seen all the others, the record goes to the trash. If another edit crossed it, or a checkpoint has forgotten whether one did,
the conflict stays. It comes back if an undone edit had settled it.

**Wrong guess.** The first fix used undo's usual estimate of what lies beyond a forgotten write, and so took a concurrent edit for one that the delete had seen. The model found a wanted record in the trash, in at least 3 of 4,000 seeds.
Only a line that is known counts now.

**Tests.** Those from `TestUndoOfAnEditThatBeatADeleteLetsTheDeleteStand` on, in `internal/records/undo_others_test.go`.

**Cost.** Not measured.
