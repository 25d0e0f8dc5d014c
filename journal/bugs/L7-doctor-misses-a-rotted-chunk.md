# `doctor` and `status --check` passed a store that `backup` refused

State: fixed

**Found by** a model tester (the fixes to purges and the store).

**Cause.** Opening a store checks all but the insides of chunks, which may be gigabytes. Each is checked when it is read, and neither command read any.

**Fix.** Both call `Verify`, which reads the whole store.

**Tests.** `TestDoctorFindsTheRottedChunkThatABackupLacks`, seen to fail before, and the end of the transcript `damage.txt`.

**What is left.** The rotted chunk was not fetched again from a peer, which was [fixed later](L7-a-rotted-chunk-is-not-fetched-again.md).

**Cost.** Both commands take as long as reading the store, and the vault waits meanwhile; not measured. Plain `status` is as before.
