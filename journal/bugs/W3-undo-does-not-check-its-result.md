# `undo` merged two records, trashed a live one, or left a deleted one at its path

State: fixed

Cases: `undo-of-rm-mixes-two-records`, `undo-of-twins-rm-trashes-live-record`, `second-undo-trashes-live-record`, `undo-of-accept-leaves-old-password`.

**Found by** a model tester (clients and commands), who also had four leads. The first three cases came with earlier fixes to undo; 49c67af passes them.

**How it showed.**
- Undoing the delete of one twin merged it into the other, and undoing that put both in the trash.
- After a checkpoint, undoing an undo trashed a record that had never been in the trash.
- Undoing `held accept`, or a form saved over a delete, left the deleted record live, and `get` gave its old password.
- From the leads: undoing the move of a purge's survivor left it moved, and undoing deletes among rivals could swap them.
- From a reading: undoing a move that was made in the trash took the path from its owner, and undoing a restore trashed the twin that it had joined.

**Cause.** This was the fourth batch. Undo chose writes and never looked at what they would show, which depends on twins, rivals and held edits. Three routines each guessed in their own way whether the record had been in the trash,
and the editor guessed who had been a rival from writes that the same undo took back.

**Fix.**
- `checkUndo` applies the draft to a copy of the records that it could affect (`preview`), and refuses unless they show what [the package's comment](../../internal/vault/records/edit/doc.go) says.
- One walk, `statesBefore`, finds the states beneath the undone ones. It goes by the state that each author was shown, and a forgotten one never counts as a delete.
- Paths are given out in one place, before anything is written, and leave the undone writes out of account. The editor knows nothing of rivals any more.

The check did not let the planning go. It can say that a plan is wrong but not what is right, and one refusal blocks all of `undo --device`, so known tangles are still planned for. Undo's code grew.

**Wrong guesses.** The model found each of these in the first version.
- That an acceptance's clock says what its author had seen. It is lowered so that a later value stays shown. Between one author's edits the sequence number now decides; otherwise undo refuses if a path depends on it.
- That a survivor's first path is always a move, and then that it never is one if the edit wrote anything else. Such an edit may have given it `PATH (2)`.
- That any parent with a forgotten mark may have crossed a delete. After one checkpoint that is most parents, so deletes came back as conflicts.
- That the plan outlasts the writing. The editor reorders what it is given, and the check refused sound undos.
- That every delete in the history still counts. A purge can end one.

**What stays.** Undo cannot take back a tie or a creation date. Twins that an acceptance joined stay one record, with their conflicts, and undo refuses if such a date decides who has a path.
The fourth lead, a refused undo of an imported record's restore, was not reproduced; `TestUndoOfTheRestoreOfAnImportedRecord` passes on the old code too.

**Tests.** `undo_tangles_test.go`. The model now undoes forms, imports and acceptances too, compares paths where there are rivals, undoes any edit in the log, and undoes that undo, perhaps after a checkpoint.
The old code fails 87 of its first 1,500 seeds, with merges, records wrongly trashed and deletes overruled among them. The new code fails 3 of 6,000. In 2160 and 3769 a nameless record was listed at the path of a held move until that was
accepted and undone, which looks like the model's mistake. 5839 is not undo's: `set` on a record that had only reserves. Of 61,700 undos there, the check refused 31, all after a held value had been settled.

**Changed tests.** The model's histories differ, since it has new steps. `editAndUndo` moved to `model_undo_test.go`. It compared only values wherever a path was in conflict; now it does so only if its edits joined or parted twins, and then asks that none is missing.
It excuses "no longer kept" after a purge as well as after a checkpoint, and the new refusal only once a held value has been settled.

**Cost.** Undoing an import of 50,000 records took 2.2 s in place of 1.0, and undoing that 3.2 s in place of 1.3 (one run each, on a busy machine). No format changes.
