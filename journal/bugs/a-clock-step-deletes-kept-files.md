# A step of the clock deleted the kept files of a damaged store

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A store was salvaged while the clock was 60 days slow. The first command after it was put right deleted `kept-*.damaged`.

**Cause.** All kept files, those of a folder that is paired again too, expired by the date in their names.

**Fix.** They are timed like the attic: by the store's age, or by the calendar when every peer bears it out.

**Test.** `TestDamagedFilesAreKeptForAMonthWithoutAnEndedPassphrase`.

**Cost.** A sole device keeps them for 30 days of use. Files that an earlier release set aside get 30 days from the upgrade.
