# A failure leaves an earlier store's key unwrapped

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** An app first brings its keystore to a half-joined folder, and [wrapping the earlier store's key](S4-an-earlier-store-is-not-wrapped.md) fails. `Open` succeeds, and a copy of that store opens with no keystore.

**Cause.** `tendEarlier` only logs the error, and leaves the work to the next start.

**Not fixed.** Failing the call has not been tried.

**Test.** `TestOpenFailsIfItLeavesAnEarlierStoresKeyBare` is expected to fail. It fails the keystore, not the disk, and first passes with a sound one.
