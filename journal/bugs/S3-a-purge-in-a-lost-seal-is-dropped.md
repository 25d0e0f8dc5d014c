# A purge of version 1 was dropped when only a spoilt checkpoint had read its seal

State: fixed

**Found by** a reading of the [fix for such a seal's values](L6-a-seal-survives-only-in-a-spoilt-checkpoint.md). A test of the replica then reproduced it; the real programs have not been tried.

**How it showed.** A purge made under version 1 is in one seal alone. That seal's signer is removed before the remover has its pack, and the devices that had the pack have erased it for a checkpoint that the removal spoils.
The record was then shown again, and nothing was held.

**Cause.** `copyLostSeals` copied what the spoilt snapshot has. A purge shows there only as an absence.

**Fix.** It also [holds a delete](S3-pairing-again-drops-a-purge-that-it-cannot-prove.md) of each record of version 1 that the snapshot has seen and lacks, or if it has been edited since the upgrade, the removal of its old fields.

**Not chosen.** A held purge. The snapshot may be a thief's, who could leave out every record and have an honest device offer to purge them under its own name.

**Test.** `TestAPurgeInALostSealIsCarriedOver`.

**Changed tests.** It was expected to fail, and asked only that something be held. It now says what, and has a second record that must stay.

**Cost.** One more pass over the records when such a snapshot is searched. Not measured.
