# At a very small quota, a newcomer that takes turns with a wrong clock can stall

State: fixed

**Found by** the simulator, in `--turns` seed 41110108.

**How it showed.** The one mailbox allowed 48 kB, and the sponsor's clock had been put back. After twelve turns the newcomer had only the vault's first revision.

**Cause.** Where a slot has room for one peer, the plan gives it to the one that spoke last. Two dead peers had spoken before the clock went back, so their dates were the latest for good. The newcomer was given pages of acts that it had, and never the rest.

**Fix.** A date in the future counts as just as far in the past.

**Test.** The scenario `newcomer-in-turns-beside-a-wrong-clock`: 5 seeds of 30 failed before, and none of 40 does now.

**Cost.** None.
