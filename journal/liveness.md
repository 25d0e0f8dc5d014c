# Noticing dead connections on 20 kB an hour

## Problem
A device holds five connections and may spend 20 kB an hour when idle, 5 kB of it on beacons. A frozen server, a NAT that
forgot, or a laptop that slept all leave a socket that looks open.

## Options
The figures are arithmetic, for IPv4. A Ping, its Pong and the final TCP acknowledgement make 204 bytes; a kernel probe
and its answer make 104.

| Option | Bytes an hour | Idle device notices total loss in |
|---|---|---|
| Go's default keepalive, 15 s on each connection | 125 kB | 15 s, if the NAT resets |
| A Ping on each connection every minute | 61 kB | a minute |
| One Ping every 25 s, in rotation | 29 kB | 30 s |
| One kernel probe every 25 s, on one connection | 15 kB, and the other four get none | 30 s, and not through a proxy |
| **One Ping every 58 s, in rotation** | 13 kB | a minute |

Only the last fits the budget and looks after all five, so the 30 s is given up for this one case. The common causes cost
no bytes to notice: a changed address and a sleep are seen locally, a send starts a 2 s clock, and one lost connection
makes the rest probe. After a connect, a change or a silent loss the interval restarts at 20 s. The first choice was 65 s,
until we multiplied by five and got more than the 300 s for which many NATs keep a connection.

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
