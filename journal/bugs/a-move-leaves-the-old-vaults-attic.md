# After a new paper key, `undo --paper` calls a sound folder damaged

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A record is purged in the 30 days before `paper-key replace`. Its attic file, sealed to the old paper key, stays in the folder after `moved-from` has gone. `undo --paper` with the new key reports that part of the attic is damaged or missing.

**Cause,** by a reading. `Supplant` leaves the old files for the next opening to delete, but `KeepsInAttic` keeps any unknown file that is under 30 days old.

**Fix.** Each vault's own folder keeps a link to its attic files until the move is settled. `SettleMove` then removes those of the vault that did not end up in place, whichever that is, also after a crash. Naming the vault in each file would have changed a format.
Files that a move by 0.6.0 left behind still go after their 30 days.

**Test.** `TestTheAtticOfTheOldVaultGoesWithIt`, which failed before.

**Cost.** None.
