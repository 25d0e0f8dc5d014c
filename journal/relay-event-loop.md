# A goroutine for each connection, or an event loop

**Decision.** On Linux a server handles TCP in one epoll loop for each core, for half the memory of goroutines and for calm in a herd.
A goroutine for each connection remains for WebSockets and other systems, and the tests run on both.

## The problem

Most of a relay's life is idle connections, and its worst minute is a herd. The targets were 12 KiB for an idle
connection, twice strelaysrv's connects on a core, and twice DERP's messages on a core, with `crypto/tls` doing all the
TLS. The first server had a goroutine for each connection, and took 16 KiB.

## What was built

Both designs sit under one protocol layer, behind a three-method `link`.

- **Goroutines** (commit `a5eaba6`), made as lean as we could: the handshake's grown stack is thrown away, the reader
  has a 512-byte buffer, and a writer exists only while there is something to write.
- **Event loop** (`cedc8fd`, tuned up to `ce44939`): one epoll loop for each core. `crypto/tls` keeps its place when a
  read fails with a temporary error, so records need no goroutine. Its handshake cannot be suspended like that, so it
  runs on a reused `iter.Pull` coroutine that yields to the loop when it wants bytes.

## Figures

`keystead-lab relayload cost`: one core of an AMD EPYC virtual machine, 10,000 idle clients, 200 pairs, 300-byte
messages, loopback. Five alternating rounds; median, then range. Other work ran on the machine, hence the wide ranges.

| | KiB for an idle client | connects/s/core | messages/s/core, 1 in flight | 16 in flight |
|---|---|---|---|---|
| Event loop | 8.2 (7.8-8.9) | 5,435 (3,817-5,682) | 107k (80-134) | 485k (454-571) |
| Goroutines | 16.2 (15.6-17.5) | 4,651 (4,115-5,051) | 94k (48-103) | 416k (375-497) |
| DERP 1.102.5 | 64.5 (63.7-65.4) | 1,642 (1,592-1,876) | 61k (53-76) | 202k (192-223) |
| strelaysrv 1.19.2, Ed25519 | 38.7 (32.8-39.0) | 2,193 (1,901-2,564) | 98k (82-115) | 656k (469-728) |

strelaysrv forwards raw TCP with no TLS. `relayload herd` and `overload`, two cores, 15,000 clients, three rounds:

| | Event loop | Goroutines |
|---|---|---|
| Herd: the last client is in after | 2.0-2.2 s | 2.2-2.5 s |
| Herd: peak memory | 140-143 MiB | 262-283 MiB |
| Herd: round trip of a pair already in, p99 | 35-45 ms | 362-519 ms |
| Herd: the same, maximum | 44-205 ms | 362-519 ms |
| 150,000 more offered: CPU for a refusal | 38-52 µs | 44-57 µs |
| 150,000 more offered: peak memory | 144-147 MiB | 265-276 MiB |
| 150,000 more offered: round trip, p99 | 9-12 ms | 8-10 ms |

The timed pair runs in its own process but shares the load generator's saturated cores, so these round trips are upper
bounds. Timed inside the generator, the goroutine server seemed to take 205 ms at the median under overload. The true
figure is 0.3 ms: we had measured the generator's run queue.

## The choice

The event loop serves TCP on Linux, for half the memory and for calm in a herd. Go's scheduler cannot put a packet ahead
of 2,000 runnable handshakes; the loop starts four handshakes a turn, newest first. The goroutine link stays, since
WebSockets and other systems need it, and the tests run on both.

## What we guessed wrong, and what failed

- **That the loop would be much faster.** As first written it tied: 103k messages against 105k. The gain came from the
  order of work. In five short alternating runs with 1,000 idle clients, the median at 1 in flight was 83k as first
  written, 109k with a slice in place of the map of sockets, and 134k when a turn does all its reads before its writes.
  The first step is far more than the map's 2.6% of the profile, so much of it is noise.
- **Twice DERP at 1 in flight was missed: 1.7 times.** Three quarters of the time is in the kernel: 61% in `sendto`, more
  than half of which is loopback delivering to the client, 9% in `recvfrom` and 4% in `epoll_pwait`. The protocol layer
  is 4%, and most of the rest is `crypto/tls`. Each message already costs one read and one write. Turns of 512 events
  (median of ten: 108k) and a pass to warm the cache (108k) did no better than turns of 128 (114k), and were dropped.
  The second attempt is [below](#one-message-in-flight-again).
- **That idle means small.** `crypto/tls` keeps an input buffer as large as the largest record it has seen, and doubles
  it if input runs past the end of a record. After one 100 kB upload an idle connection took 74 KiB. Feeding it one
  record at a time made that 43 KiB. With records of 2,000 bytes (`wire.RecordSize`) it is 16 KiB, and 1,400 bytes gave
  no more. So 12 KiB holds only for connections that have sent small messages; after a 1 kB one it was 10 KiB. The
  buffer counts towards the memory limit, so under pressure such connections are shed, and come back small.
- **That checking a rate once for each read is enough.** One read can hold 20,000 empty packets, each for 63 receivers,
  and pipelined fetches were not held to the rate at all. Both were found by reading the code. Rates are now checked
  within a read and before each request.

## The handshake

A handshake takes [776 bytes](wake-bytes.md): X25519 alone, a certificate with no name or extension, and no tickets.
X25519 is 39% of a connect's CPU, and the kernel 23%. P-256 has assembly in Go but did not win (234-270 µs against
176-300 µs, three noisy runs). Resumption was not built. In Go it still does the key exchange, so it would save the
signature, 9%, and a ticket would let a server follow a device from one network to the next.

## One message in flight, again

No system call was left to remove. A message costs one `recvfrom` and one `sendto`, the loop stops reading at a short read
and so does not wait for EAGAIN, and the kernel's counters show no bare acknowledgement. Each message goes to a different
socket, so only io_uring can put several in one call. The profile is flat, which suggests cache misses, so we tried that
and the order of work.

### Measuring on a busy machine

Whole runs of one program ranged from 71k to 126k, which hides any gain under 30%. So all variants ran at once, each with
its own load and namespace, on the same cores, and a script stopped all but one and changed over every 50 ms. They then
meet the same noise: two copies of one program differed by 0.4%, 0.9% and 4.3%. Below are messages for a second of CPU as
a ratio to the old loop in the same run. Semicolons part the series. The prototype is commit `e549279`.

| Variant | Ratio in each run |
|---|---|
| Edge-triggered events | 1.01, 1.00, 1.04 |
| And no TLS read that finds nothing | 1.01, 1.03, 1.06 |
| And all reads before any decryption | 1.05, 1.04, 1.05 |
| Instead, all encryption before any write | 1.07, 1.05, 1.10 |
| Both: three phases, 128 events a turn | 1.09, 1.11, 1.12; 1.05, 1.10, 1.06 |
| The same, level-triggered | 1.09, 1.07, 1.08 |
| 32 events a turn | 1.03, 1.08, 1.05 |
| 64 | 1.08, 1.11, 1.08 |
| 256 | 1.12, 1.12, 1.11; 1.12, 1.11, 1.09; 1.09, 1.09, 1.04, 1.08; 1.11, 1.09, 1.03, 1.08, 1.14 |
| 256, level-triggered | 1.09, 1.07, 1.08 |
| io_uring, one call for a turn's reads and one for its writes: 128 | 1.12, 1.15, 1.16 |
| io_uring, 256 | 1.16, 1.12, 1.12; 1.15, 1.16, 1.10 |
| The real thing, level-triggered | 1.04, 1.07, 1.04; 1.05, 1.06, 0.99, 1.00 |
| **The real thing, as chosen** (`aa0de70`) | 1.07, 1.07, 1.00, 0.99; 1.08, 1.09, 1.03, 1.00, 1.12; 1.08, 1.08, 1.06, 1.05, 1.07 |
| With held writes of 448 bytes, not 1,500 | 1.06, 1.06, 1.03, 1.03; 1.10, 1.10, 1.02, 1.04, 1.13 |
| Encrypting after each read, while the data is warm | 1.08, 1.10, 1.04, 1.05, 1.14 |
| Both of those | 1.11, 1.09, 1.03, 1.05, 1.14 |

The gain is about 7%, a little less than the prototype's, which cut corners on short writes and other goroutines'.
**io_uring adds about 3%** and was dropped: containers often forbid it, so it would be a second path beside epoll. Its
multishot reads were not tried; all of `epoll_pwait` is under 3% now.

The kernel never took its fast path for these packets, since the advertised window grows with each. That looked like the
answer and was not. Against the chosen loop, a fixed receive buffer gave 1.01, 1.00, 1.02, 1.02, 1.00, although half of all
packets then took the fast path. A clamped window gave 0.97, 1.01, 1.07, 1.03, 1.00, and Reno in place of BBR 0.98, 1.02,
1.04, 1.04, 1.02. None is worth slower attachments or overruling the operator.

Two profiles, of the prototype and of the chosen loop at a busier moment, put 84% and 74% in the kernel. `sendto` has 70%
and 62%, of which 41 and 36 points are loopback doing the client's receiving and waking it. `recvfrom` has 9% and 8%.

### Against DERP

Whole runs in alternation, with 10,000 idle clients and five cores for the load. Others used the machine throughout, with
load averages of 10 to 35. Thousands of messages for a second of CPU, one in flight:

| Series | Keystead | DERP | The old loop | Ratio of medians |
|---|---|---|---|---|
| Before the change, 1,000 idle clients | | 37, 40, 64 | 99, 105, 81 | 2.5 (old) |
| First | 126, 75, 71, 78, 120 | 50, 72, 35, 83, 36 | 101, 75, 109, 118, 83 | 1.6 |
| Second | 102, 125, 99, 90, 100, 91, 86 | 31, 38, 47, 34, 31, 35, 40 | | 2.8 |
| Taking turns every 50 ms, 100 idle clients | 100, 99, 117, 75, 86, 77, 67 | 41, 47, 47, 34, 38, 32, 28 | 95, 95, 112, 74, 84, 71, 65 | 2.1 to 2.5 in each run |

Over the twelve whole rounds the medians are 95k and 37k, or 2.6 times. **That is mostly the machine's doing.** DERP loses
more than we do to busy neighbours, and the old loop too passes twice DERP under them. Best run against best run is 1.5
times, and the earlier 1.7 with 7% added is 1.9. So the target is met on a busy machine, and probably missed on an idle one.

| The same twelve rounds: median (range) | Keystead | DERP | strelaysrv, seven rounds |
|---|---|---|---|
| KiB for an idle client | 8.6 (8.3-9.1) | 65 (64-68) | 35 (33-39) |
| Connects a second | 4,377 (3,875-5,128) | 1,481 (1,242-1,602) | 1,905 (1,697-2,004) |
| Messages a second, 16 in flight | 494k (365-615) | 173k (152-239) | 573k (516-831) |

In seven herds of 15,000 each, the last client was in after 2.2 to 2.9 s (old loop: 2.0 to 2.8), in 145 to 152 MiB (138 to
152), and a pair already in had a p99 round trip of 21 to 39 ms (24 to 38). In one overload each, a refusal took 69 µs (72)
and the p99 was 10 ms (10).
