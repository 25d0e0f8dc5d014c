# A device that has not heard of a removal gives the thief new edits

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The laptop removes the phone. The NAS, which has not heard, saves a password and writes a bundle. The phone reads that password.

**Cause.** The NAS still uses keys that the phone has.

**Not fixed.** A save never waits for a network, and servers can withhold a removal, so the gap can only be narrowed.

**Test.** `TestARemovedDeviceReadsNoLaterEdit` is expected to fail. It first passes with the NAS told. It does not cover a removal that waits in a slow mailbox.
