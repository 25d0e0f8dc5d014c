# A failure leaves an earlier store's key unwrapped

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it showed.** An app first brings its keystore to a half-joined folder, and [wrapping the earlier store's key](S4-an-earlier-store-is-not-wrapped.md) fails. `Open` succeeds, and a copy of that store opens with no keystore.

**Cause.** `tendEarlier` only logs the error, and leaves the work to the next start.

**Fix.** With a keystore, `Open` fails unless every earlier store is guarded. On a disk that takes no write at all it still opens, with that fault in its status, so that the owner can read.

**Test.** `TestOpenFailsIfItLeavesAnEarlierStoresKeyBare`, which failed before. It fails the keystore, not the disk.

**Cost.** Such an `Open` has to be tried again. A `Reader` works meanwhile.
