# The edits of a paired folder of format 1 were held when it was paired again

State: fixed

Case: `W6-old-folder-paired-again-is-held` (a model tester, recovery).

**How it showed.** After a recovery with `--keep-others`, a laptop of the first release was upgraded and paired again. Its newer password was held, as if its device had been removed.

**Cause.** A paired device's edits apply only if they are stored as they are, so that a removal on its way can still judge them. Edits of format 1 can be stored only in a seal, and the hand-over left seals out.
So they became copies, which are held while their author is paired, and so did every later edit, since those descend from the seal.

**Fix.** A seal is a leftover, and is stored as it is on the same terms as an edit. It does not name the acts of format 1 that it rests on, so the estate lists them, and the seal is left out unless the vault has them all.
Applying the copies instead would have let a stolen folder's edits outlive its removal.

**Test.** `TestAFolderOfRelease010ThatIsStillPairedBringsItsEditsAsTheyAre`.

**Cost.** The estate has a new local field. Peers fetch one more seal. A folder whose pairing 49c67af began has no seal among its leftovers, so its edits are still held.
