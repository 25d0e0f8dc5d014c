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
