# A purge of version 1 is dropped when only a spoilt checkpoint had read its seal

State: open

**Found by** a reading of the [fix for such a seal's values](L6-a-seal-survives-only-in-a-spoilt-checkpoint.md). A test of the replica has since reproduced it; the real programs have not been tried.

**How it shows.** A purge made under version 1 is in one seal alone. That seal's signer is removed before the remover has its pack, and the devices that had the pack have erased it for a checkpoint that the removal spoils.
The record is then shown again, and no purge is held.

**Cause.** `copyLostSeals` copies what the spoilt snapshot has. A purge shows there only as an absence.

**A fix, not tried.** Hold a purge of each record that the snapshot had seen and lacks, as [pairing again does](S3-pairing-again-drops-an-erased-purge.md). It must tell those from the purges that the removed device made later, or hold both.

**Test.** `TestAPurgeInALostSealIsCarriedOver`, expected to fail. It first passes with the pack delivered to the remover.
