# A later seal of version 1 takes a value that was purged with `--now` to the attic

State: open

**Found by** a reading of the [fix for snapshots](L5-final-bytes-reach-the-attic.md). A test of the replica has since reproduced it; the real programs have not been tried.

**How it shows.** A record from version 1 is purged with `--now`. Another device is upgraded afterwards, and has an edit of version 1 that this one lacked. When this device erases that seal, all of it goes to the attic,
where the paper key opens the purged value for 30 days. Running `purge --now` again then deletes that file.

**Cause.** Each upgraded device seals all the history that it has. `finality.hasSeal` keeps a seal out of the attic only if it has nothing new, since it may be the only copy of the new edit.

**A fix, not tried.** Pack the seal's new edits anew for the attic, as [a snapshot is trimmed](L5-final-bytes-reach-the-attic.md). Its snapshots of version 1 would need trimming too, and a locked device would have to wait.

**Test.** `TestALaterSealTakesNothingFinalToTheAttic`, expected to fail. It first passes with a seal that has nothing new.
