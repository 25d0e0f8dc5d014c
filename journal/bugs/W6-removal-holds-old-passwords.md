# After an upgrade, a removal could hold old passwords that its cut covers

State: fixed

**Found by** the simulator (`--upgrades`), and traced by a model tester.

**How it showed.** A device that was away while the others upgraded and erased history removed one of them. Passwords of version 1 that it had always shown were then held for good. Reads warned, and nothing was lost.

**Cause.** A cut listed only the last tip of a lineage that also reads unusable checkpoints. `legacy.Merge` reads only active ones, could not walk back from that tip, and found that the cut covered nothing.
So the remover's own snapshot turned suspect. Keeps chose their tips in the same way.

**Fix.** A cut or a keep also lists each seal's and summary's own tips, where its other tips cover them. That vouches for nothing more. Letting the merge read unusable summaries would have let a thief supply ancestry.

**Test.** `upgrade-cut-tip-out-of-reach` failed 11 of its 20 seeds. `TestAKeepNamesAnOldTipThatAMergeCanReach` was added later, and fails without the further tips of a keep.

**Cost.** A few more tips in such an act; the format is unchanged. A cut that 49c67af has signed stays as it is, and its held values must be accepted.
