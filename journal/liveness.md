# Noticing dead connections on 20 kB an hour

## Problem
A device holds five connections and may spend 20 kB an hour when idle, beacons included. A frozen server, a NAT that
forgot, or a laptop that slept all leave a socket that looks open.

## Options
The figures are arithmetic, for IPv4. A Ping, its Pong and the final TCP acknowledgement make 204 bytes; a kernel probe
and its answer make 104.

| Option | Bytes an hour | Idle device notices total loss in |
|---|---|---|
| Go's default keepalive, 15 s on each connection | 125 kB | 15 s, if the NAT resets |
| A Ping on each connection every minute | 61 kB | a minute |
| One Ping every 25 s, in rotation | 29 kB | 30 s |
| One Ping every 58 s, in rotation (8837b76) | 13 kB | a minute |
| **One kernel probe every 25 s, in rotation** | 16 kB | 28 s |

The common causes cost no bytes to notice: a changed address and a sleep are seen locally, a send starts a 2 s clock, and
one lost connection makes the rest probe. What remains is an idle receiver behind a NAT that forgot.

We first built the 58 s Ping, starting at 20 s and slowing down, in the belief that kernel keepalives could not be
rotated. Its NAT test passed, but only because the devices were young and still pinging fast. After three idle minutes
`TestIdleTraffic` measured 44 s for an edit to arrive, which breaks the promise of 30.

Linux counts a keepalive's idle time from the last packet, so switching it on for five seconds sends one probe now. The
same test then measured 23.6 and 24.6 s, and exactly 104 bytes a probe. The kernel answers for a frozen process too, and a
server drops a client that says nothing for half an hour, so each connection still gets a real Ping every 20 minutes.
Where the trick is unavailable the Ping is sent every 25 s: the promise outranks the budget.

Three things must not count as silence, and each has a guard: a Pong unread because the core is busy, a timer that fires
late because the process was starved, and a Ping queued behind bulk on a slow link.

## Retries
Full jitter up to 2n seconds for n down paths gives one dial a second. Past four paths that breaks the 10 s bound on
recovery, so the ceiling stays at 9 s and the floor rises. Twelve paths cannot have both: they make 1.5 dials a second.
The first version doubled from 250 ms whatever n was, and `TestOutage` measured 1.53 a second for twelve; the ramp now
scales with n too. A dial that times out counts its delay from its start, or a black hole would add 8 s to recovery.

## Writing
A message is handed to a goroutine that exists only while there is something to write. Writing on the sender's goroutine
(a379e38) bounds what any cleverer scheme could save. `BenchmarkRelayedRoundTrip`, five alternating runs on a busy machine:

| | Round trip, two sends |
|---|---|
| Goroutine on demand | 108 to 127 µs, median 120 |
| Inline | 100 to 114 µs, median 105 |

Seven microseconds a message is not worth a save that can block on a frozen server.

The benchmark first showed 400 µs for both. That was our own flood limit of 2,000 messages a second, which back-to-back
edits on five devices could also have reached. It is now 10,000.

Running the TLS handshake on a throwaway goroutine keeps the reader's stack small: 23 kB against 28 kB for a Manager with
one idle connection, the relay's end included (`BenchmarkIdleConnection`, two runs each).

## How each failure is noticed

| Event | Noticed by | Within |
|---|---|---|
| A local address changes, or the machine wakes | looking at the addresses and clocks, with no traffic | 3 s |
| An app calls `NetworkChanged` | | at once |
| A server or NAT goes silent while the device sends | a ping after 2 s, and 3 s for its answer; none for a small reply within a second of hearing from it | 5 s, up to 13 s behind bulk |
| A server or NAT goes silent while the device is idle | an ask on every lease every 26 s; one probe every 25 s, to each connection in turn | 28 s for a lease, or if all are lost. One lost connection takes 25 s for each that the device has |
| A server freezes while its connection is idle | a ping, once the device has sent it nothing for 20 minutes | 23 minutes, or at the next edit |
| A reverse proxy closes idle connections | two closes after the same silence; for a day, that server is then pinged 5 s before the limit | the second close |
| A direct link goes silent while the device sends | QUIC's acknowledgements | 1.2 s and three round trips |
| A local network or a `--peer` comes back, with no relay up | an announcement and a test of each link every 20 s | 26 s |
| A `--peer` restarts, or its link dies while idle | a test of that link every 20 s | 26 s |
| A local network comes back, while servers withhold an edit | an announcement every 20 s | 20 s |

Losing one connection makes the device test all the others. Edits travel on the relays as well as on a direct link, so a
dead link delays none.

## What idling costs

With `--tcp-only` and every peer online, a device spends about 16 kB an hour. The idle probe is a TCP keepalive on Linux and Android. Elsewhere, and through a proxy, it is a ping of twice the size.
A peer that is offline is called every 26 s on each server in use, since a server that drops messages may resume with no sign. The idle budget allows for one; each further one adds 3 kB an hour.
A backlog of over 13 kB arrives after four round trips, where a connection alone takes three.
