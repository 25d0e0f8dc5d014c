# Pairing again held a purge that nobody had made

State: fixed

**Found by** a model tester (the fixes to upgrades), in `rejoin-invents-a-purge`. It was a regression from [inferring erased purges](S3-pairing-again-drops-an-erased-purge.md).

**How it showed.** A laptop's disk was put back, and it saved a new record. The vault was recovered from that laptop's backup, and a phone that had never seen the record was paired again. `held` listed a purge of it, and `held accept --all` erased it everywhere.

**Cause.** An edit counted as seen by the folder if its number was below a tip of the folder's snapshot. The restored laptop had used that number again. The guess seemed safe because the purge is only held, but the owner cannot tell it from a real one.

**Fix.** Only hashes count. The same guess for old edits of version 1 is gone too.

**Test.** `TestPairingAgainPurgesNoRecordThatTheFolderNeverSaw`, which failed before.

**Changed tests.** `TestAnErasedPurgeOfAnEditTooOldToBeNamedIsInferred` asked for the guess. It is now `TestKnownAnErasedPurgeOfAnEditTooOldToBeNamedIsDropped`, with the same input.

**Cost.** Some real purges were no longer handed over, as in 49c67af, [until a later fix](S3-pairing-again-drops-a-purge-that-it-cannot-prove.md). The owner can purge again, but cannot get an erased record back.
