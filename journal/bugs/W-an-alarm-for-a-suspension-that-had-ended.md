# A device raised `removed` for a suspension that the same letter ended

State: fixed

**Found by** the simulator: `--turns --seed 20226`.

**How it showed.** One letter brought the removal of a device's sponsor, and then its own approval. The app was told of the alarm `removed`, although the device was paired and the finding resolved.

**Cause.** The revisions of a page take effect one by one, and the event had been queued before the approval came.

**Fix.** Being paired again takes the event out of the transaction.

**Test.** The scenario `suspended-and-approved-in-one-letter`, which failed in 1 seed of 30.

**Cost.** None.
