# A removed device filled the box at home, and a sleeper heard nothing for a week

State: fixed

**Found by** a model's reading of [the manual's limits](C3-faults-that-were-filed-as-limits.md), and shown in the simulator.

**Cause.** A box has 64 slots, and a removed device knows the name of every box that a sleeper does.

**Fix.** While a usual box at home is full, each two peers also use [a place of their own](../word-of-a-removal.md).

**Test.** The scenario `full-box-at-home`, which failed before.

**Cost and limits.** While it is full, a visit home takes up to three more connections for each peer. An idle daemon with no relay looks there only on a visit or a `sync`. A remover that the sleeper has never heard of has no such place with it.
