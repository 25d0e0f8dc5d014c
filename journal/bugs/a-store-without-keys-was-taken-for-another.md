# A store that had lost its keys was refused, or taken for another device

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `recover` refused a folder that had never saved an edit. On a copy with new keys, `recover --keep-others` removed the machine that it came from.

**Cause.** The owner was guessed from the last local edit alone.

**Fix.** The salvage also follows the folder's admissions: its welcome, and each that it stored at the moment of signing.

**Test.** `TestAStoreWithoutItsKeysIsKnownByItsHistory`. The tester's scripts failed before, and pass.

**Cost.** None.
