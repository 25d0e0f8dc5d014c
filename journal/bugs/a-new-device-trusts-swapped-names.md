# A new device trusts names that a thief has swapped

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A thief swaps the names of the stolen tablet and the NAS. The owner's laptop refuses both names. He pairs a new phone, or recovers from a backup, and runs `devices remove tablet` there. That removed the NAS, with no notice of any rename.

**Cause.** A rename that came with a welcome or a backup counted as confirmed, since the new device had known no other name. But its owner has.

**Fix** (`erase/retired.go`). An admission names the renames that the owner has confirmed on its signer, as it does requests to retire. Any other is in doubt on the new device, and gets a notice there.

**The price.** A backup has no confirmations, so a recovered device asks about the owner's own renames too.

**Tests.** Both cases of `TestANewDeviceTakesOnlyTheRenamesThatWereConfirmed` fail without the fix.
