# Slow servers keep a transfer from a relay that is prompt again

State: fixed

**Found by** the simulator. It was one of [the slow paths](H5-late-on-slow-paths.md).

**How it showed.** Every server answers seconds late, and then one relay mends. Devices still differed 30 s later.

**Causes and fixes.**

- An offer came by the prompt relay after its request had been given up. The ranges then went by the slow one, which had been asked second. A transfer now follows the path that brings its offer.
- One failure kept the prompt relay in doubt until it gave something, and it was never asked. A prompt echo from the peer now forgives one failure.
- The slow servers made the source say that its own link was full, so the reader did not look for a quicker path. After 5 s with nothing, it now does.

| With | Failing seeds |
|---|---|
| None | 8 of 1,600 |
| The first alone | 3 of 1,600 |
| The second alone | 5 of 1,600 |
| Both | 1 of 1,600 |
| All three | 0 of 4,000 |

**Test.** `slow-liars-keep-a-transfer`. Of the 150 seeds that CI runs, one failed before.

**Cost.** A reader whose source has a full link may greet it by every path, once in 5 s of silence.
