# `undo --paper` takes back what was erased too early, and says that it found nothing

State: open

**Found by** a model tester (the fix to removals): `undo-paper-succeeds-but-reports-failure`.

**How it shows.** A device has erased history that a removed device had purged, and its alarm says to run `undo --paper`. That brings the record back, before it asks anything, and exits 6 with "no purged record to bring back".
The tester also saw a notice that the device "was paired again", and the alarm stayed.

**Cause.** `TakeBack` stores the edits again before the search for purged records, also in a dry run. The search then finds none, and only its result is reported.

**Tried.** The command now reports what it took back. It stays open because nothing shows that: the tester's script no longer reaches this state, since the device that it used no longer erases so soon.

**Test.** None. The simulator does not see what the command reports. A test of the library with shifted clocks showed it, but its set-up timed out now and then, so it was not kept.
