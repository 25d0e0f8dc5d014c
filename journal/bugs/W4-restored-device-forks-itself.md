# W4. A restored device signs a grant, and forks itself

State: fixed

**Found by** a model tester (recovery), in `restored-device-forks-itself`.

**How it showed.** The owner only syncs and reads on a restored laptop, and its peers raise `equivocation`.

**Cause.** Upkeep granted keys to a renewed peer before the refill, under a number that the device had used.

**Fix.** While restored, upkeep signs no grant, settle or move of address.

**Missed at first.** A model tester (the fixes to paths) found `restored-device-signs-a-keep-and-forks-itself`: keeps were signed outside that guard. They now wait for the refill too.
A reading found the same for evidence against a mailbox, which a restored device now reports and acts on without signing. `TestARestoredDeviceSignsNoKeepAndNoEvidence` failed before, at the keep.
A scenario modelled on the tester's script passed 20 seeds without the fix, and was dropped.

**Test.** The scenario `restored-device-signs-no-grant`: 20 of 20 seeds fail on 49c67af.

**Cost.** Those acts wait for the refill.
