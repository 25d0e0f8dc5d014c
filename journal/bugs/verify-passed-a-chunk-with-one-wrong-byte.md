# Verify passed a chunk with one wrong byte

State: fixed

**Found by** a model tester, who checked the changed tests.

**How it showed.** `Verify`, and so `doctor`, found nothing, and the byte stayed on disk.

**Cause.** Each read mended it in silence.

**Fix.** `Verify` writes the chunk anew, and reports the damage once.

**Test.** `TestVerifyReportsAndRewritesAChunkWithOneWrongByte`, which failed before.

**Cost.** None for a sound store.
