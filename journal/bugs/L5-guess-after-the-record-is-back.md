# A device that missed a record's last edits offered its older copy after the right one had come back

State: fixed

**Found by** a reading, during [the fix for old passwords](L5-undo-passes-off-an-old-password.md).

**How it showed.** `undo --paper` there added `PATH (last seen)`, once and with a warning. `PATH` kept the right password, and nothing was lost.

**Cause.** The mark follows from the purged values, so a device with other values does not know it.

**Fix.** A device that is sure, and brings the record back whole and as it ended, also marks the change that created it. Every device that had the record knows that change, and passes over its own guess.
The mark is keyed by the paper key, like the other. `--since` can still ask for an earlier state.

**Not chosen.** Passing over a guess whose values are all in some marked record's history. That device cannot check the mark, so a thief could block the undo with a likeness.

**Test.** `TestAGuessIsNotOfferedOnceTheRecordHasComeBack`, which was expected to fail before.

**Cost.** One more write of 16 bytes in a record that comes back.
