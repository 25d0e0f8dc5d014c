# A device that was paired again waited for its own earlier keys

State: fixed

**Found by** a model tester (the meeting of strangers): `device-paired-again-waits-for-itself`. It was in no release.

**How it showed.** A phone that a recovered device had never known was suspended, and paired again. Each `sync` then exited 7 for a week, for "a device that it has yet to meet".

**Cause.** The new roster lacks the folder's earlier keys, so their slot passed for a stranger's.

**Fix.** A folder that is paired again keeps its earlier link keys, and does not wait for their slots.

**Test.** `TestAPhoneThatIsPairedAgainDoesNotWaitForItsEarlierKeys`.

**Cost.** One optional field in the stored state, of 32 bytes a key. A copy that still runs under those keys is not waited for either.
