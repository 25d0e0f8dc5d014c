# After a new paper key, `undo --paper` calls a sound folder damaged

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A record is purged in the 30 days before `paper-key replace`. Its attic file, sealed to the old paper key, stays in the folder after `moved-from` has gone. `undo --paper` with the new key reports that part of the attic is damaged or missing.

**Cause,** by a reading. `Supplant` leaves the old files for the next opening to delete, but `KeepsInAttic` keeps any unknown file that is under 30 days old.

**Fix.** None was tried. One idea: name the vault in each attic file.

**Test.** `TestTheAtticOfTheOldVaultIsNoDamage`, expected to fail.
