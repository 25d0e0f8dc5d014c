# One false "expired" hid an edit for good from a device that had been off

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A mailbox once showed a fresh deposit as expired, to a phone that had not read it for four days. It was honest from then on, but the phone never got the password, and `sync` exited 0.

**Cause.** [An earlier fix](a-deposit-that-expires-early-is-never-read.md) asked again only if the expiry was provably early. Otherwise each read claimed to have that slot.

**Fix.** A slot with no head is asked for at every read while it is later than its owner's last statement, or its owner is unknown and some peer has no slot there.

**Test.** The scenario `false-expiry-after-an-absence`.

**Cost.** A slot's key and signature in each answer, while such a peer stays away.
