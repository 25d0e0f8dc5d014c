# After a move, the old paper key opened the files of a damaged store

State: fixed

**Found by** a model that read the code.

**How it showed.** A store is salvaged, and the owner then replaces the paper key. For 30 days the old key read `kept-*.damaged`, even once `moved-from` was gone.

**Cause.** A move wiped the device's keys from those files, but they also have the grants to the paper key.

**Fix.** The move puts them in `moved-from`, as it does the attic, and they are deleted with it.

**Not chosen.** Deleting them at the move, or wiping their grants. Either would end a sole device's last chance at what the salvage missed.

**Test.** `TestAMoveEndsThePaperKeyOfDamagedFiles`, which fails without the fix.

**Cost.** After a move their 30 days no longer apply. They go once another device has all edits, or at `purge --now`, and until then the old key opens them, like the rest of `moved-from`.
