# A stolen device stores its puppet's removal on a removed device's word

State: open

**Found by** the simulator: `--thieves`, seed 5703, the only failure in the first 10,000 seeds at a09c984. It fails at c71e8c6 too.

**How it shows.** `authentic` fails on the thief's own device, which has been removed. It stores an act by which a device that it had paired removes one of the owner's. The run stops there, so it shows nothing about the owner's devices.

**Cause.** Not traced, and no fix was tried. It may be the check that is wrong.

**Test.** `lab/sim/known/stolen-device-stores-its-puppets-removal.txt`, which fails 3 of its first 10 seeds.
