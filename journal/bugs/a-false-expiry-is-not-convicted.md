# A mailbox that claims an early expiry is not convicted

State: open

**Found by** a model. It was shown in the simulator only.

**How it shows.** A mailbox lists a fresh deposit in its receipt, and leaves it out or shows it as expired. The reader gets the edit elsewhere, but raises no `server-fault`.

**Cause.** The receipt is true, and the claim of expiry is not signed.

**Not built.** Signing the date of expiry, which changes the protocol.

**Test.** `lab/sim/known/false-expiry-is-not-convicted.txt`.
