# Purging a history trashed a record that had outlived a purge

State: fixed

**Found by** a model tester, on the real programs. It was in no release.

**How it showed.** A held value had been discarded. One device saved a new password and purged the history while another purged the record. The new password went to the trash, with no conflict.
With all in step, `purge --history` did the same to a purged record that `held accept` had brought back.

**Cause.** The purge of the history wrote the present value again, as a kept copy. Such a copy never made a record visible, even if no purge had seen its original.

**Fix.** It does beside the live mark or path of an edit, since a purge that had seen the edit would have ended those.

**Cost.** The mark does not say which field the edit saved. So [a copy can outlive a purge that saw its original](a-copied-value-outlives-a-purge-that-saw-its-original.md) beside an unseen move or removal of a field too.

**Tests.** `TestAPasswordThatAPurgeNeverSawStaysCurrentWhenItsHistoryIsPurged`, `TestThePurgeOfAHistoryDoesNotTrashARecordThatAnAcceptanceBroughtBack`.
