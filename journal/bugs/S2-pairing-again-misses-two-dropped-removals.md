# Pairing a folder again still dropped its removal of a thief, in two cases

State: fixed

**Found by** a model tester (the fixes to removals). 49c67af drops it in every case.

**How it showed.** `join` did not [refuse](S2-rejoin-gives-the-thief-new-passwords.md), and the thief read the new password, if the stolen machine was the one that the folder had been copied from with `renew --keep-old`,
or if the sponsor had repeated the thief's removal of the folder.

**Causes.** The old machine counted as one of the folder's own identities. A repeat counted as the owner's word that the folder was the stolen one.

**Fix.** Only keys that a renewal or recovery has removed are the folder's own. A repeat blames nobody.
The first also mends a folder that was blamed for the removal of the machine it had been copied from: `TestARetiredMachinesRemovalDoesNotBlameTheFolderThatWasCopiedFromIt`.

**Tests.** `TestAFolderKeepsItsVerdictOnTheMachineThatItWasCopiedFrom`, `TestARepeatedRemovalOfAFolderDoesNotBlameIt`.

**Cost.** None.
