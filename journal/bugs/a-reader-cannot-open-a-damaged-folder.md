# A `Reader` cannot open a damaged folder until the app has opened it

State: open

**Found by** a reading of the code.

**How it shows.** `Open` [salvages](../salvage.md) a damaged store, which takes writing. A `Reader`, such as an autofill extension's, writes nothing, and fails until that has happened.

**Fix.** None was tried.

**Test.** `TestAReaderGetsWhatADamagedFolderStillHas`, expected to fail.
