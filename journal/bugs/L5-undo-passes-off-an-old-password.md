# `undo --paper` passed an old password off as the purged record

State: fixed

**Found by** a model tester (the fixes to purges and the store): `undo-paper-after-gap-gives-old-password` and `lost-attic-file-gives-old-password`.

**How it showed.** A device missed a change of password and the purge after it, or lost the attic file that had both. Its undo gave the older password under the record's path, with no word.
The device that had the right one could then bring it back only as `bank (2)`.

**Cause.** Where no purge is known, the undo offers the last state that the device had, and nothing told that guess from a record that a purge names. And the files to read were those that
the folder listed, though the store has a note of each.

**Fix.** A file that is noted and missing counts as damaged. The links say how many edits the device never read between its last sight of a record and the snapshot that lacks it. One must be the purge.
With more, the record is a guess: it comes back as `PATH (last seen)`, and the command says why. So does one whose purge names a missing change, while a file is damaged or the history has holes.
A device that is sure then brings the right record to the free path. If the guess was right, it moves that there instead.

**Not chosen.** A warning alone: `get bank` would give the old password on every device. Refusing: the guess may be the last copy.

**Tests.** `TestARecordThatMayBeOutOfDateLeavesItsPathFree` and `TestALostAtticFileIsNamedAndNoOldPasswordTakesThePath`, both seen to fail before.

**Fixed later.** A device that was unsure [offered its guess after the record had come back](L5-guess-after-the-record-is-back.md). And one unread edit was taken for the purge even if it was a new password, and a thief's false checkpoint hid the record.
Whoever purges writes the checkpoint, so that edit now passes for the purge only if the two have one author. `TestAnUnreadEditPassesForThePurgeOnlyIfTheSnapshotIsItsAuthors` failed before; no run of the programs can show it, since they write no false checkpoint.
If another device wrote the checkpoint of an honest purge, the record now comes back as a guess.

**Cost.** A device that missed two or more edits, of any records, gives a record that is right a path that the owner must correct. The undo may read every link. Speed was not measured.
