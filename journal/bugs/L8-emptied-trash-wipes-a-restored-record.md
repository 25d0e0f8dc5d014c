# `trash empty` erases a record that another device has restored

State: fixed

**Found by** a model tester (leads): `trash-empty-wipes-restored-record`.

**How it shows.** A restore has synced. A phone that has not heard of it empties its trash, and the record is gone everywhere, with no word. For 30 days `undo --paper` brings it back, into the trash, and `restore` takes it out.

**Cause.** A restore writes only the state. The purge kills every value, and a state alone is no record.

**Fix.** A restore carries a reserve of each value, under a key that no release shows. If a purge leaves the field with no write, the record is listed and the reserve is offered as a held value. Now it [only joins the history](../reserves-only-join-the-history.md).
[The decision](../restores-and-purges.md) says why. The purge itself is as it was.

**Wrong at first.** The record that held only reserves took its path from a newer, real record, and went into exports as an empty entry. The property test found it.

**Cost.** A restored record takes twice its bytes until it is deleted or its fields are set again; attachments are named again, not stored again. A restore of a record with an attachment is synced only once a peer has that too.
Two new kinds of key, which 49c67af keeps and ignores. Time: not measured.

**What is left.** The record's old attachments and its date come back only with `undo --paper`. [Old passwords](L8-a-crossed-restore-loses-old-passwords.md) and [restores made on 49c67af](L8-a-restore-on-the-last-release-is-lost-to-a-purge.md) were fixed later.
If a removed device had also changed a field, and the owner accepts both that value and the reserve, the two conflict, although one may have replaced the other.

## The fix that was undone

An edit that brought a record back wrote each value again, as a **spare**, which the purge had not seen and so could not kill. Plain copies would have conflicted with a concurrent edit and shown the older password,
so a spare had a flag, and counted only where the value that it repeated was gone. The case passed. Three rules had to be added at once:

- A spare first yielded to any other write. The model showed a save that had never seen it hiding it. It then yielded only to an equal value, or to one that replaced something in its own twin.
- Any edit that replaced a delete wrote spares, so a plain `set` of a record whose delete was in conflict kept everything from a purge. The simulator's `purged` check failed in 4 of 400 upgrade seeds.
- A device that had not heard of a removal vouched for a thief's new field by restoring the record. So a spare did not count while the value that it repeated was held.

Accepting, undo, history, export, snapshots and `undo --paper` each needed a rule too. A model tester (the fixes to the record commands) then found four more faults, none of which 49c67af has:

- [A thief's held password applied](L8-restore-applies-a-held-password.md).
- [`undo` left a bad value](L8-undo-after-a-restore-keeps-a-bad-value.md).
- [A device on 49c67af showed a replaced password](L8-restore-shows-an-old-password-on-the-last-release.md).
- [A restore was never called synced](L8-restore-stays-local-only.md).

They have one cause. A copy is a new write by the restoring device, and has lost who wrote the value and what may replace it. Every reader had to guess that back from equal text, and the last release cannot be taught to.
The old bug can be undone for 30 days, and the new ones let a thief's password in with the owner's name on it. So spares were taken out. No release wrote them, and no code reads them.
Their flag remains for one use: the date of a record that has outlived a purge.

## Considered, and not built

- **A purge that yields to a restore.** The purging device may have erased the values by then. It also changes which writes are dead, so [two releases would dispute each other's checkpoints](../record-commands.md).
- **The restoring device writes the record again when it sees the purge.** The purge may arrive inside a checkpoint, which replaces the history that is needed, and the attic opens only with the paper key.
  The values would have to be saved outside the merged state before the checkpoint is used. The new writes would again be copies under the owner's name, made now with nobody asking, and a thief's restore must not start them.
- **Showing the bare restore as an empty record with a conflict.** That would end the silence but not the loss, and `undo --paper` would have to learn that such a record has vanished.

**Test.** `TestRecordThatCameBackOutlivesAnEmptiedTrash` and the rest of `reserve_test.go`; the transcript `trash_crossed`.

**Changed tests.** For reserves: the first of those now accepts the held values before it reads them. `TestRestoringRepeatsNoValue` allowed no key but the state, and now allows none that a release shows but the state.
The model's "accepting everything is like syncing" counts reserves that a purge has stranded on both sides, since syncing leaves those held too. One that is stranded before the accepting must be current after it, even beside a held value.

When spares were taken out: `TestSaveThatNeverSawARestoredValueConflictsWithIt` needed a spare; as `TestSaveThatNeverSawAPurgesSurvivorConflictsWithIt` it sets the value that survives.
The model no longer excuses a live value that is not shown.
