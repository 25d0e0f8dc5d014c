# A folder that was paired again vouched for itself

State: fixed

**Found by** a model tester (random steps on the real programs): `folder-paired-again-vouches-for-itself`.

**How it showed.** A phone's folder was paired again while it was still paired. When the laptop died and was removed, the phone called its records synced, on one disk. A laptop that removed the phone's new identity did the same.

**Cause.** The earlier identity stays paired, and its last statement went on counting. Nothing signed said that both were one folder.

**Fix.** The admission names the folder's earlier identities, in field `58`. A named device's statement counts only if it shows that admission, which only another machine with a copy of the folder can bring about.
`invite` says that the earlier identity stays paired, and gives the command that removes it.

**Not chosen.** Removing it unasked, as `renew` does. `join` has no `--keep-old`, so pairing a copied folder would throw out the original, for good.
Naming it in the hand-over was too late: a phone can be lost before it has signed one.

**Tests.** `TestAFolderThatWasPairedAgainAndRemovedHoldsNothing` and `TestAFolderThatIsPairedAgainIsNoWitnessUntilItSpeaksAnew`.

**Cost.** About 20 bytes in such an admission. 49c67af passes over the field, and a folder that it paired again still has the fault until the earlier identity is removed. Until then, too, removals stay pending for that identity.
