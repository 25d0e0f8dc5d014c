# Rare scripts that the model rejects

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) in memory.

**How it shows.** Of 100,002 fresh seeds from 2000001, one in 400 on whole replicas, 58 fail. Those that were read have a purge that crosses a restore, a removal or a move. Some are the model's mistakes, and most were not traced.

| Seeds | Kind | Example |
|---|---|---|
| 16 | A purged value stays listed | A purge is held later, and a second purge had not named what the first erased |
| 13 | A value is current, or in conflict, and should not be | 2063582: a follower's purge misses an acceptance that crossed it. 2025913: an accepted reserve outlives a second purge |
| 11 | A value is in the history, and should be current | 2096078: a held old value is accepted after its field was removed. The product may be right |
| 6 | A value that a purge or discard had seen is not offered again | 2056960 |
| 2 | An old value is gone | 2052431, not traced. In 2052221 the owner accepts a purge that he had once discarded |
| 10 | A path, the trash or an export differs, or a move or checkpoint changes a listing | |

**What was tried.** [Copies now share their originals' fate](../copies-share-their-originals-fate.md), and then failures were mended, the commonest and the losses first. Two of those were losses: a discard purged an old value that it had not seen, and a purge of the history confirmed a thief's purge of an accepted password.
Of the eight seeds first listed here, 34907 still fails: twins that outlive purges are two records.

**Tests.** `TestKnownBugs` in `lab/edits` has samples, and is expected to fail. `TestRareCrossings` and `TestAPurgeOfTheHistoryDoesNotConfirmAThiefsPurge` have the mended ones.
