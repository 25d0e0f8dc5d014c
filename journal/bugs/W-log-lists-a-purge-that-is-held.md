# `log` listed a held purge as done

State: fixed

**Found by** a model tester (`sync` and the operator's tools): `log-lists-a-held-purge-as-done`. The test for it then showed a second entry.

**How it showed.** A removed phone purged a record, and its folder was paired again. The purge was held and the record lived. `log` there said that it was purged, and `undo --paper` found nothing.

**Cause.** [The notes of purges](S2-thiefs-purge-leaves-no-trace.md) went with the folder, as the old store had judged them. And the held copy that the new identity signs was listed as that identity's purge.

**Fix.** A folder's own stored purge that the vault does not apply is not inherited, and a held copy is not listed.

**Wrong guess.** That a copy is held only through what it follows. One that is handed over says so in its body.

**A fix that failed.** I first asked the new store whether the purge applies. It has no history yet, so every purge of a removed folder was dropped, as a model tester of the fix showed (`log-forgets-a-purge-that-applies`). Now its number is held against the removal's cut.

**Tests.** `TestAFolderThatIsPairedAgainListsNoPurgeThatIsHeld` failed before the first fix, and `TestARemovedFolderThatIsPairedAgainListsItsPurgeThatApplies` before the second.

**Cost.** By a reading, a purge that applies only through a keep which the new store lacks as yet can go unlisted on that folder. The other devices list it.
