# A goroutine for each connection, or an event loop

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
- **Twice DERP at 1 in flight is missed: 1.7 times.** Three quarters of the time is in the kernel: 61% in `sendto`, more
  than half of which is loopback delivering to the client, 9% in `recvfrom` and 4% in `epoll_pwait`. The protocol layer
  is 4%, and most of the rest is `crypto/tls`. Each message already costs one read and one write. Turns of 512 events
  (median of ten: 108k) and a pass to warm the cache (108k) did no better than turns of 128 (114k), and were dropped.
  io_uring was not tried: it would save the entry into the kernel, and not the TCP work.
- **That idle means small.** `crypto/tls` keeps an input buffer as large as the largest record it has seen, and doubles
  it if input runs past the end of a record. After one 100 kB upload an idle connection took 74 KiB. Feeding it one
  record at a time made that 43 KiB. With records of 2,000 bytes (`wire.RecordSize`) it is 16 KiB, and 1,400 bytes gave
  no more. So 12 KiB holds only for connections that have sent small messages; after a 1 kB one it was 10 KiB. The
  buffer counts towards the memory limit, so under pressure such connections are shed, and come back small.
- **That checking a rate once for each read is enough.** One read can hold 20,000 empty packets, each for 63 receivers,
  and pipelined fetches were not held to the rate at all. Both were found by reading the code. Rates are now checked
  within a read and before each request.

## The handshake

A handshake, one byte and a close take 888 bytes: X25519 alone, a certificate with no name or extension, and no tickets.
X25519 is 39% of a connect's CPU, and the kernel 23%. P-256 has assembly in Go but did not win (234-270 µs against
176-300 µs, three noisy runs). Resumption was not built. In Go it still does the key exchange, so it would save the
signature, 9%, and a ticket would let a server follow a device from one network to the next.
