# A removed copy of a stolen device says that it erased too early

State: open

**Found by** the simulator (`--thieves` 7206141), as `false-alarm`. The real programs have not been tried.

**How it shows.** A thief runs two copies of a stolen device, and renews both. The owner removes the device, and repeats that with the paper key. One copy, which knows that it is removed, then raises `contested` for having erased too early.
The model finds no spoilt checkpoint under its records. The alarm was on the thief's own machine in both runs that I read.

**Cause.** Not traced. It may be the model's.

**Test.** `lab/sim/known/removed-copy-says-it-erased-early.txt`, which fails 33 of 100 seeds.
