# A stolen device stores its puppet's removal on a removed device's word

State: fixed

**Found by** the simulator: `--thieves`, seed 5703, the only failure in the first 10,000 seeds at a09c984. It fails at c71e8c6 too.

**How it shows.** `authentic` fails on the thief's own device, which has been removed. It stores an act by which a device that it had paired removes one of the owner's. The run stops there, so it shows nothing about the owner's devices.

**Cause.** The model's. In one read of a mailbox, B found a deposit from each copy of its puppet. One carried the paper key's removal of the puppet, and the other the puppet's own act. The puppet was paired in B's view when both were vetted.
That is rule 1 of "What is stored", and "senders of equally supported removals cannot cut each other off". The act was void as soon as it was stored.

The check goes by the acts from before the step, for that reason. It adds the step's overrulings, since one may have paired the sender again. But an overruling also removes its target, and the check counted that as if it had come first.

**Changed tests.** `authentic` takes a device for removed if it is so both before the step and with the step's overrulings. An overruling is thus judged as every other removal in the same step always was.

**Test.** The scenario `stolen-device-stores-its-puppets-removal`, which failed 4 of 10 seeds and now none of 60.

**Cost.** None; the product is unchanged.
