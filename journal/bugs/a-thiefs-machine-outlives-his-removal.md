# A machine that a thief paired stays in after his removal

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A stolen phone pairs a machine. The laptop hears of that, and removes the phone. The machine is still paired.

**Cause.** A removal leaves in force the pairings that it knows of.

**Not fixed.** Nothing tells a thief's pairings from honest ones, so the command [only names them](S2-advice-leaves-the-thiefs-device-paired.md).

**Test.** `TestRemovingAThiefPutsOutTheMachineThatHePaired` is expected to fail. It first passes with a laptop that has not heard of the pairing.
