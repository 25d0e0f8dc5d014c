# A snapshot of copies erased the old values of their originals

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A device copied a stranded base, and wrote a checkpoint. Once that met the base itself, earlier passwords left `history` on every device.

**Cause.** The snapshot's tombstones blanked the originals, if the merge came to those first.

**Fix.** They spare what another base keeps in a copy.

**Test.** `TestACheckpointOverACopiedBaseCostsNoOldValue`, seen to fail before.

**Cost.** None.
