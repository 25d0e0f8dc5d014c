# At a very small quota, a newcomer that takes turns with a wrong clock can stall

State: open

**Found by** the simulator, in `--turns` seed 41110108. The shrunk script fails 8 seeds of 100, and 3 of 20 at 0.5.0. It was not tried on the real programs.

**How it shows.** The one mailbox allows 48 kB, the sponsor's clock is 27 years behind, and the two never run together after pairing. After twelve turns the newcomer has only the vault's first revision. The sponsor loses nothing.

**Cause.** Only partly traced. The sponsor deposits eleven parts at its second turn. The newcomer fetches them at every turn and stores nothing, so it has nothing new to state, and the sponsor never deposits others.
Why those parts are of no use, and what the clock does to them, was not found.

**What to do.** Have both online together once. With a true clock 40 seeds of 40 pass, and so they do at 96 kB or the default quota.

**Test.** `lab/sim/known/newcomer-in-turns-beside-a-wrong-clock.txt`.
