# A device that missed a record's last edits offers its older copy after the right one has come back

State: open

**Found by** a reading, during [the fix for old passwords](L5-undo-passes-off-an-old-password.md).

**How it shows.** `undo --paper` there adds `PATH (last seen)`, once and with a warning. `PATH` keeps the right password, and nothing is lost.

**Cause.** The mark follows from the purged values, so a device with other values does not know it.

**Not chosen.** Passing over a guess whose values are all in some marked record's history. That device cannot check the mark, so a thief could block the undo with a likeness.
A mark that also names the record's first change would do. It has not been tried.

**Test.** `TestAGuessIsNotOfferedOnceTheRecordHasComeBack`, which is expected to fail.
