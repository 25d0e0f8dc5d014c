# A second reading of the servers, and the relay's last two targets

**Decision.** After the handshake, a TLS record that carries no data ends the connection, so that no work escapes the limits. This file
has that reading's other fixes, and the attempts on the relay's targets for connects and for one message in flight.

## What the reading found
A model that had not written them read the event loop and the mailbox's store against the server protocol. It found no
path that reorders packets, writes to a reused descriptor or answers before a write is durable. Each fault has a test.

| Fault | Fix |
|---|---|
| Key updates, empty records and unfinished handshake messages counted against no limit | They end the connection (73b9522). Go's client sends none; another TLS library that updates its keys would have to reconnect. |
| A request kept its turn while it waited for its box. One stuck box's retries took all 512, and stopped every other box | Four turns for a channel, and a request leaves the queue when its connection ends (de3954b) |
| Shutting down waited without limit for a write that was waiting for a full disk | It no longer waits for the handler (de3954b) |
| The event loop dropped frames that waited for a rate or a request, if `close_notify` came in the same read | It closes after them, as the other link did (de3954b) |

The second and third were shown with a handler that blocks. On a real full tmpfs no write was caught in six tries, we
think because Pebble allocates its log ahead.

## Connects
X25519 is 39% of a connect and the signature 10%. Microseconds of CPU in six alternating short runs:

| | Median | Range |
|---|---|---|
| b13173b | 146 | 143-162 |
| **With the [faster signature](mailbox-signatures.md)** | 141 | 138-149 |
| And profile-guided compilation (not committed) | 143 | 140-160 |
| With that signature and P-256 (6ca4a35) | 126 | 121-131 |

P-256 wins by a tenth, which [noisier runs](relay-event-loop.md#the-handshake) had hidden, and we still keep X25519. It adds
66 bytes to a handshake, so 330 to a wake that has none to spare. And Go's client sends an X25519 share whenever it may, so
a device would have to offer P-256 alone, and could not reach an older server.

CIRCL does the exchange in 40 µs against 72, but `crypto/tls` has no place to put it. A Noise handshake would be smaller
and a round trip shorter, but is a second transport beside the TLS that released programs speak, and was not built. Nor
was resumption, for [the same reasons as before](wake-bytes.md#what-was-left). The handshake's bytes are unchanged.

## One message in flight
System calls are 84% of the profile. `sendto` has 70%, of which 39 points are loopback delivering to the client, `recvfrom`
8% and `epoll_pwait` 2%. TLS and forwarding together have 13%, so removing them altogether would gain 15%. strelaysrv, which
copies bytes with no TLS, is no faster than we are. Nothing was changed, and **twice DERP is missed**.

## Figures
Five rounds of old, DERP, new and strelaysrv, each in its own network namespace with an MTU of 1,500: one core of an AMD EPYC
(family 26), four for the load, 10,000 clients, 3 s a phase, at load averages of 5 to 11. Ratios compare runs of one round.

| Connects a second | | | | | |
|---|---|---|---|---|---|
| b13173b | 6,494 | 7,092 | 6,993 | 7,092 | 6,711 |
| 1a25349 | 6,993 | 7,143 | 6,369 | 6,757 | 6,757 |
| strelaysrv 1.19.2, Ed25519 | 3,215 | 3,030 | 2,849 | 3,125 | 2,747 |
| DERP 1.102.5 | 2,203 | 2,315 | 2,336 | 2,427 | 2,268 |
| **New over strelaysrv** | 2.2 | 2.4 | 2.2 | 2.2 | 2.5 |

| Thousands of messages a second, 1 / 16 in flight | | | | | |
|---|---|---|---|---|---|
| b13173b | 163 / 640 | 157 / 691 | 166 / 762 | 162 / 764 | 145 / 644 |
| 1a25349 | 162 / 841 | 155 / 734 | 155 / 699 | 190 / 787 | 141 / 604 |
| strelaysrv, without TLS | 164 / 789 | 155 / 772 | 157 / 772 | 126 / 755 | 134 / 728 |
| DERP | 95 / 292 | 94 / 284 | 97 / 251 | 93 / 244 | 93 / 238 |
| **New over DERP** | 1.7 / 2.9 | 1.6 / 2.6 | 1.6 / 2.8 | 2.1 / 3.2 | 1.5 / 2.5 |

Old and new cannot be told apart here: the old code too passes twice strelaysrv in every round. An idle connection takes
8.4 to 9.1 KiB (old 8.5 to 8.9, strelaysrv 34 to 39, DERP 63 to 68). In one herd of 15,000 each, on two cores, the last was in
after 1.5 s for both, in 135 MiB (old 142). A pair already in had a p99 round trip of 61 ms (old 29) and a maximum of 75 (74).
