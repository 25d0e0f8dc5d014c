# A new machine whose sponsor is removed doubts a sleeping peer

State: open

**Found by** reading, beside [the same doubt after pairing again](devices-that-are-all-paired-again-doubt-a-sleeper.md).

**How it shows.** A new machine is paired while a peer sleeps, and every device that had heard that peer is then removed. The machine has the doubt `unopened`, although it lacks nothing.

**Cause.** Only its sponsor's echo said that the sleeper's slot was old news, and a removed device's word no longer counts. Keeping that echo would let a thief's word end the doubt. No fix was tried.

**What to do.** Sync the sleeping device, or remove it.

**Test.** `lab/sim/known/new-machines-doubt-a-sleeper.txt` is expected to fail.
