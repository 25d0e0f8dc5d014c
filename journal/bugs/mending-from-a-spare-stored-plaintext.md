# Mending a snapshot from its spare stored the plaintext

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After one bad spot in a snapshot, a read wrote the decrypted piece over both copies. No release had this: it came with [the spares](../a-lost-base.md).

**Cause.** The bytes that waited to be written back were those that the merge decrypts in place.

**Fix.** They are copied.

**Test.** `TestAReadMendsASnapshotFromItsSpare`. Its first form passed without the fix, since `Verify` read the spare again before the commit.

**Cost.** None.
