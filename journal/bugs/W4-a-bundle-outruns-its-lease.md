# A crash after `bundle write` raised a false `restored`

State: fixed

**Found by** a model tester (stress): `a-bundle-outruns-its-lease`.

**Cause.** `WriteBundle` signed a statement, flushed, and then built the bundle. If that flush erased history, it ended the lease, and the bundle had a second statement under a lease that was not on disk. After a crash, a peer's echo of it looked like proof of a rollback.

**Fix.** The flush now comes after the envelopes are sealed, and before any is written, as for every other message. The simulator's driver already did so, which is why it never saw this.

**Test.** `TestACrashAfterABundleRaisesNoAlarm` fails without it.
