# A third reading of the servers, and what a message must cost

**Decision.** A server's upkeep must work when it is full or damaged, and its limits count work as well as bytes. This file has the
faults that a reading found against that, and measurements of what one message must cost.

## What the reading found
A model that had not written them read the servers, their protocol and the transport. It found nothing that loses or
reorders a packet, or releases a write before it is durable. The faults were in upkeep and in what the limits count.

| Fault | Fix |
|---|---|
| A full mailbox compacted its whole store at once, which needs as much free space as the store takes | A range at a time (30b264f) |
| The expiry sweep ended at a damaged index block, so no box after it ever expired | It steps on by the name's first byte (8b242ac) |
| Pebble searches a damaged block for a flipped bit on every read, for about 80 ms | Damaged keys are remembered for ten minutes (bbd5548) |
| Parts of one byte took three times their allowance, and made each check-in rewrite 330 kB of index for the price of 8 | Both are counted (a405aae) |
| A TLS record of one byte cost one byte of rate, and a WebSocket's pings and empty frames nothing | Both are counted (5989536) |
| With `--max-rate 10`, a thousand connections from one address made everybody else wait 25 s | See below (49201ca) |
| `list add` dropped the token of a server that it updated | It keeps it (1947c52) |
| A new server's folder was not synced into its parent | It is (73db674) |

The first was also run on a real tmpfs of 4 GiB, filled until it took no more parts, with 477 MiB of them then expired. One run each:

| | Space given back in 30 s | Least free space meanwhile | Storage errors |
|---|---|---|---|
| Before | 128 MiB | 0 | 2 |
| After | 479 MiB | 406 MiB of 500 | 0 |

For the shared rate we considered a guaranteed share for every address, which many addresses together would use to pass
the cap. Instead one address gets three quarters at most, and what it overspends counts for all only as it pays that off.
Two busy addresses can still make others wait, and so can one large packet to a full channel.

**Left:** allowances count net growth, so an address that renews its deposits before they expire gains a sixteenth of the
store every day. Counting renewals would punish the many devices behind one NAT.

## One message in flight: the system calls are not the cost
The [earlier prototype](relay-event-loop.md#measuring-on-a-busy-machine) batched reads and writes, and still polled. This one
(4eef072) has multishot io_uring reads into a shared ring of buffers, deferred completions, and one call for a turn's writes.
Variants took turns every 50 ms on one core, with three for the load. Ratios to the epoll loop in the same run:

| | Ratio in each run |
|---|---|
| 1 in flight | 0.97, 1.05, 1.05, 0.94, 0.99 |
| 16 in flight | 1.21, 1.35, 1.36, 1.32, 1.32 |
| Connects | 0.99, 1.01, 0.97, 0.96, 0.97 |

With a few calls a turn the kernel still had 86% of the time, as before. `tcp_sendmsg` had 65% (before: 66), of which 39
points are loopback delivering to the client, and `tcp_recvmsg` 10% (9). With TLS at 8%, all that a server could
avoid is about a sixth. Twice DERP on a quiet machine needs 20 to 30% off, so **it is still missed**, and we know of no
design that meets it while each message is a TCP segment.

We did not find why 16 in flight gains. The prototype's core was not quite full there, and it gathers input for longer, so
it may only be sending larger segments. We dropped it: it is a second path beside epoll, for a target that is met.

## Connects
Ratios of connects for a second of CPU, taking turns as above: median and range.

| | Runs | Ratio | |
|---|---|---|---|
| The same program twice | 10 | 1.01 (0.99-1.02) | |
| **A turn's handshake answers sent together** (64e6cbf) | 10 | 1.02 (1.01-1.05) | kept |
| And 8 handshakes a turn, not 4 | 10 | 1.04 (1.01-1.06) | in a herd, a pair's median round trip is 1.9 ms, not 0.9 |
| And 16 | 10 | 1.03 (1.01-1.06) | 3.1 ms |
| Profile-guided compilation | 10 | 1.02 (1.00-1.04) | every build would recompile the standard library |
| `GOAMD64=v3` | 4 | 1.00 (0.97-1.02) | |
| `GOGC=150`; `400` | 4 | 1.00; 1.03 | 1.1 and 1.6 times the memory |

The benchmark had its own client, which sent Hello in a packet of its own. With the device's dialer (5c3279e) the same
server shows 1.02 (1.02-1.05). That corrects the measurement, and makes no server faster.

## Figures
Five rounds of whole runs, each in its own network namespace: one core of an AMD EPYC (family 26), three for the load,
10,000 clients, 3 s a phase, at load averages of 16 to 21. Neighbours move these figures far more than the change does.

| Connects a second | | | | | | Over strelaysrv |
|---|---|---|---|---|---|---|
| 02ce64b, with the old client | 5,780 | 5,747 | 5,650 | 5,495 | 6,211 | 2.05-2.70 |
| 9fdd081, with the old client | 6,494 | 5,495 | 5,682 | 5,208 | 4,630 | 1.76-2.72 |
| **9fdd081** | 6,173 | 5,988 | 6,623 | 5,952 | 6,667 | 2.19-3.17 |
| strelaysrv 1.19.2, Ed25519 | 2,817 | 2,571 | 2,092 | 2,481 | 2,625 | |

| Thousands of messages a second, 1 / 16 in flight | | | | | | Over DERP |
|---|---|---|---|---|---|---|
| 02ce64b | 123 / 468 | 143 / 474 | 156 / 523 | 111 / 448 | 142 / 489 | 1.7-3.2 / 1.95-2.3 |
| **9fdd081** | 146 / 463 | 139 / 479 | 169 / 509 | 140 / 411 | 135 / 459 | 1.7-3.1 / 1.8-2.25 |
| DERP 1.102.5 | 73 / 233 | 45 / 215 | 68 / 226 | 48 / 208 | 81 / 251 | |
| strelaysrv, without TLS | 148 / 527 | 133 / 484 | 128 / 449 | 129 / 464 | 140 / 516 | |

DERP loses more to neighbours than we do, so the high ratios are the machine's. With 16 in flight, old and new are both a
third slower than on a quiet machine with five cores for the load, and fall under twice DERP in some rounds.
