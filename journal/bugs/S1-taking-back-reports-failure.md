# `undo --paper` took back what was erased too early, and said that it had found nothing

State: fixed

**Found by** a model tester (the fix to removals): `undo-paper-succeeds-but-reports-failure`.

**How it showed.** A device had erased history that a removed device had purged, and its alarm said to run `undo --paper`. That brought the record back, before it asked anything, and exited 6 with "no purged record to bring back".
The tester also saw a notice that the device "was paired again", and the alarm stayed.

**Cause.** `TakeBack` stores the edits again before the search for purged records, also in a dry run. The search then finds none, and only its result was reported.

**Fix.** The command reports what it took back. The bug stayed open for want of a test: the tester's script no longer reaches this state, since a device now waits a week before it erases.

**Tests that failed.** One with shifted clocks timed out in its set-up now and then. One with bundles failed in six runs of ten, since the purge's checkpoint is written a moment after the purge, and the ten days had passed by then.

**Test.** `TestUndoPaperSaysThatItTookBackWhatWasErasedTooEarly` carries bundles for ten days of a shifted clock, and then runs the command. It fails with the report taken out.

**Cost.** None.
