# `held discard` erased the owner's own password

State: fixed

**Found by** two model testers (the core, and the commands): `held-discard-destroys-current-password`. The other three ways were found by a reading.

**How it showed.** Two devices created one path. The phone then edited the joined record, and was removed. Discarding its edits erased the laptop's
synced password and its history on every device, in about half of such records: it depended on which random ID was lower.

**Cause.** Discarding all of a record that has only held writes purged it. A held write that dies passes the blow to what it replaced, and that was
in the other twin, which is not shown with it because the tie is held too. The purge then erased that twin's history as well.
The same mistake, killing a held write without asking what dies with it, stood in three more places: `purge` of one twin, choosing a held value,
and giving a nameless record its held path. Discarding also purged a record that only seemed wholly held, because its first edit had yet to be read.

**Fix.** Discarding purges only a record whose changes all have their parents inside it, and otherwise marks. `spill` in `records/held.go` says
whether a held write would take another record's value with it. The other three then mark that write as discarded, or leave it, and do not kill it.

**Not chosen.** Never purging on a discard: nothing could then erase a record that a thief had planted. Having dead held writes pass on no blow: that changes the merge.

**Tests.** `TestDiscardingAHeldTwinKeepsTheOwnersRecord`, `TestDiscardingSparesAValueThatHasYetToArrive`, `TestHeldEditOfOneTwinDoesNotTakeTheOtherWithIt`, and [the model](../record-commands.md).

**Cost.** A discarded value whose parent is absent or in another record stays in snapshots, unlisted, where it used to be erased.
