# A removed copy of a stolen device says that it erased too early

State: fixed

**Found by** the simulator (`--thieves` 7206141), as `false-alarm`. The real programs have not been tried.

**How it shows.** A thief runs two copies of a stolen device, and renews both. The owner removes the device, and repeats that with the paper key. One copy, which knows that it is removed, then raises `contested` for having erased too early.
The model finds no spoilt checkpoint under its records. The alarm was on the thief's own machine in both runs that I read.

**Cause.** The product's. An unpaired device judges edits by the roster from before its removal, which `lastRoster` found from the removals that stand against it. The other copy's renewal had suspended it first, and the overruling made that void.
So it went back only to the next removal, to a roster in which it was already suspended, and in which its checkpoint no longer applied. The same could take away what any removed device was showing.

**Fix.** `lastRoster` goes back until the device is paired.

**Test.** The scenario `removed-copy-says-it-erased-early`, which failed 33 of 100 seeds and now none.

**Cost.** Only such a device builds more rosters; not measured.
