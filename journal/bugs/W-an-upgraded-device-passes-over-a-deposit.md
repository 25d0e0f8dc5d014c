# A device that had just been upgraded passed over a deposit

State: fixed

**Found by** a model's test of the [version gate](../version-gate.md) on the real programs, with daemons. No release had it.

**How it showed.** An earlier release saw an upgraded peer's deposit, and could not read it. After its own upgrade its daemon did not fetch that deposit, for the minute that the test waited.

**Cause.** A device remembers whose each slot is and which counter it last saw there, and asks the mailbox only for newer ones. The earlier release had noted the slot as seen.

**Fix.** On being upgraded, a device forgets the slots of the peers whose statements it could not read.

**Test.** `TestDaemonsMeetAcrossTheGate`, which failed with both earlier releases.

**Cost.** One more read of those slots.
