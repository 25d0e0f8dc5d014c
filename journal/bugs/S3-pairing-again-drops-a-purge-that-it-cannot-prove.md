# A purged record returned when its folder was paired again and could not prove the purge

State: fixed

**Found by** a model tester (the fixes to upgrades), in `rejoin-drops-purge-of-a-reused-path`, and a reading for the other ways. 49c67af handed over no erased purge at all.

**How it showed.** A vault is recovered from a backup made before a purge. A folder that has that purge only in a snapshot is paired again, and nothing was held against the record.

| If | Because | Now |
|---|---|---|
| the folder has another record at that path, or a concurrent edit has outlived the purge | only a record that was absent by ID and by path counted | each twin is judged by its writes: the snapshot has seen one, and has neither the twin's creation nor a write that may have replaced it |
| the vault has a value there that the folder never saw | the record was passed over | the purge names only what the folder had seen, so that value outlives it |
| the record's author was restored, so that its chain has forked | the vault's own links did not lead to the snapshot's tips | the folder's spines go with its leftovers, and prove what it had seen |
| the folder took the snapshot across a gap, and has not erased to it | the leftovers lacked the values of edits that were still stored | they have those too, only to show what the snapshot had |
| a value from version 1 is too old for a summary to name | no hash shows that the folder had seen it | a **delete** is held |

**The rule** (`internal/records/absence.go`). What hashes prove is held as a purge. What only numbers suggest is held as a delete: reads warn, and accepting it moves the record to the trash, from where `restore` takes it.
If the record has a value that the folder surely never saw, the removal of its other fields is held instead. So no guess destroys a value. Purges are inferred after the copies are saved, and not for a record that has a held purge already.

**Tried before.** Holding a purge on the strength of numbers [purged records that the folder had never seen](S3-pairing-again-invents-a-purge.md).

**Wrong at first.** Judging tied twins together missed the purge of one that crossed the tie. The property test found that after 11,000 histories.

**What is left.** An accepted delete leaves the purged value in the trash until the owner empties it, and a removed field stays in the record's history.

**Tests.** `TestPairingAgainHandsOverThePurgeOfAReusedPath`, `TestPairingAgainHandsOverAPurgeBelowAFork`, `TestAPurgeThatCameAcrossAGapIsHandedOverBeforeItIsErased` and `TestAnErasedPurgeOfAnEditTooOldToBeNamedIsHeldAsADelete`.
`TestRepeatedPurgesEndWhatTheErasedOnesWouldAndNothingElse` compares with the merge of both whole histories; 20,000 of them passed. The rest of `absence_test.go` is for the guesses.

**Changed tests.** The first, second and fourth were expected to fail, as `TestKnown...`. The first now also checks the new password. The fourth asks for a held delete where it counted any held edit.
`TestASnapshotThatGaveUpEditsShowsOnlyTheOtherPurges` now checks which purge is held, where it counted them.

**Cost.** Until the hand-over the folder keeps its spines, and a second copy of the values whose edits it had not erased. Four more local fields. Not measured.
