# A device that the thief's machine has removed lets an overruled removal stand

State: open

**Found by** the simulator (`--thieves` 7205035, and 7209121 with the same message), as `void`. The real programs have not been tried.

**How it shows.** A removes a thief and his machine. He removes C, and a copy of his machine removes A. C overrules both with the paper key. A stores both overrulings, and still does not take the removal of C for void.
It then rejects some letters as from a device that is not paired.

**Cause.** Not traced. It may be the model's.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/overruled-removal-stands.txt`, which fails 5 of 150 seeds.
