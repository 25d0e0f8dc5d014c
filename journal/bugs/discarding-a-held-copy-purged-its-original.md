# Discarding a held copy purged its original

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A salvaged device wrote held copies of a peer's stranded edits. `held discard` then removed the record from that peer too, where it applied.

**Cause.** Discarding all of a record is written as a purge, and a copy has its original's IDs.

**Fix.** A copy is only marked as discarded.

**Test.** `TestDiscardingAStrandedEditsCopySparesItsOriginal`, seen to fail before.

**Cost.** The discarded copy's bytes stay in the vault.
