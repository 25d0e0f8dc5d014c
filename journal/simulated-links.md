# Links, processors and costs in the simulator

**Decision.** A simulated device can have one link that all its paths share, modelled packet by packet with windows, and a
processor that handles one input at a time. Redialling runs the code of `internal/paths`. Costs are held by counts, not by timings.

## The problem
The simulator delivered any message in 82 ms at most, whatever its size, and redialled within 9 s where a real device can wait 24. So no seed
could show the faults that phones had: transfers that timed out and started again for ever, and timeouts that added load.

## How much of TCP to model
| Option | Verdict |
|---|---|
| A delay in proportion to each message's size | cannot show one connection's bulk holding up another's reply, which was the fault |
| Fair shares of the rate | shows that, but not a full queue in front of a small message, or the extra round trip of an answer over 14 kB |
| **Packets, a shared queue, a window for each connection** | kept. A full queue makes senders wait where a real one drops, so the model is kinder than TCP there |

A device with no link set takes one event for each message, as before. Failed dials are simulated for 20 s. After that only
their times are worked out, when the server can be reached again, or days offline would be most of a run.

The exchange of version 1 gave a check against real programs on the kernel's TCP:

| | Real | Simulated |
|---|---|---|
| Round trips for a wake | 5.4 | 5.0 |
| 1.1 MB down at 256 kbit/s | 135 s to never | 114 s; never, in wakes of 10 s |
| One edit, 32 devices | 6.4 MB | 6.7 MB |
| One edit, 2 of 5 online, and three minutes | 127 kB | 98 kB |
| An empty wake | 16 kB | 18.5 kB |
| One edit, 5 of 5 online | 59 kB | 129 kB |

We did not trace the last row's difference. Pings are not simulated, which may explain the fourth. So the counts guard against
change, and published figures come from real programs. With the new exchange both gave 3.0 round trips for a wake, and 79 s
real against 71 simulated for 2 MB at 256 kbit/s.

## Signatures
They are counted in the product, by two atomic counters in `internal/signature`. Counting them on the wire would miss
checks that are made twice, and an overlay build would make the test too slow to run after each change.

## What the first random scripts found
- **A fault of the model.** Inputs were given their finishing time when they were queued, so a backlog outlasted the overload
  that `settle` had lifted, and devices seemed not to converge. Each now takes what it costs when its turn comes.
- **A fault of the new exchange.** When the source of a transfer was on 64 kbit/s, its receivers timed out and asked for the same
  ranges by every other path, and it answered each. None of the fixed situations had a source that slow.
