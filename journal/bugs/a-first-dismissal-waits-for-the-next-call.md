# A device that was dismissed by mistake said nothing until its next call

State: fixed

**Found by** sweeps of the simulator.

**How it showed.** After a recovery, with one relay working, devices met only after 26 s, and missed the 30.

**Cause.** The recovered device had sent its acts once, at an address that its peers did not know. They dismissed its next greeting. That began a round only if the peer had once known these keys.

**Fix.** A peer's first dismissal is answered at once, with those acts.

**Test.** The scenario `no-agreement-beside-checkpoints-1`: 3 seeds of 12 failed before, and none of 20 does now.

**Cost.** One letter.
