# The bytes of a connection

**Decision.** A connection saves its bare acknowledgements, ends with a reset, and carries a certificate with an empty signature. That
took it from 13 packets to 9. The greetings and check-ins that are counted below were version 1's.

## The problem

A wake with nothing new cost 21 to 23 kB of IP bytes against a target of 16, and 17.5 kB with no peer online. We knew
only that 6.9 kB of the latter was headers. Dropping servers had been [tried and rejected](device-speed.md), so we took a
packet trace: `tcpdump` on loopback, beside `keystead-lab bench wake` in a network namespace.

## Where they went

One wake with four peers online, 22,655 bytes. A packet has 52 bytes of headers, a SYN 60, and a TLS record 22 more.

| | Bytes |
|---|---|
| Five connections that carry nothing, 1,625 each | 8,125 |
| The greeting, 703 bytes on five legs | 3,775 |
| Four answers, 578 bytes on two legs each | 5,040 |
| Three check-ins, their replies, and the quota in Welcome | 3,807 |
| Bare acknowledgements of all these | 468 |
| Each peer's Ping, 2 s after its answer met silence | 1,024 |
| The peers' idle probes that fell in the window | 416 |

So the transport had a third, and could not meet the target alone. Alone, the device spent 1.7 kB on eleven repeated
calls to its peers, and 2.3 kB on nine Pings that followed them.

| One connection | Before | After |
|---|---|---|
| SYN, SYN-ACK | 120 | 120 |
| Its acknowledgement | 52 | rides on ClientHello |
| ClientHello: 88 fixed, 42 key share, 15 ALPN, 93 other extensions | 290 | 290 |
| Its acknowledgement | 52 | rides on the answer |
| ServerHello 127, ChangeCipherSpec 6, extensions 43, certificate 211 or 146, its proof 94, Finished 58 | 591 | 526 |
| Their acknowledgement | 52 | rides on Finished |
| ChangeCipherSpec 6, Finished 58, Hello 58 | 174 | 174 |
| Welcome, and its acknowledgement if no request follows | 138 | 138 |
| FIN, FIN, acknowledgement; now FIN, reset | 156 | 104 |
| In all | 1,625 in 13 packets | 1,352 in 9 |

## What was done

All in `40f7327`. No frame changed.

- **Acknowledgements.** Linux acknowledges a new connection's first packets at once, although here data follows each
  within a millisecond. Clearing `TCP_QUICKACK` before connecting, and once on the listener, saves three packets. A device
  off Linux and Android, or with a `Dial` of its own, saves only the server's one.
- **The end.** The server answers a FIN with a reset. If that is lost, the client repeats its FIN and gets another.
- **The certificate** has an empty signature. We had called it minimal, but nobody checked those 64 bytes: the pin and
  the handshake's own signature do the work. Go's client and `openssl s_client` both take it.

Three wakes in a row, on a busy machine, one run each:

| | Four peers online, kB | Alone, kB |
|---|---|---|
| Before | 23.6, 22.7, 22.2 | 18.9, 17.5, 17.5 |
| With these changes | 22.9, 21.2, 20.8 | 16.9, 16.1, 16.1 |
| With the core's shorter answers and fewer check-ins too, at `aec83f5` | 16.9, 13.4, 15.3 | 24.6, 13.8, 13.8 |

The first wake of a run is dearer because the mailboxes return peers' slots that the device has not read there yet: 11.5 kB
of replies in the 24.6.

**We expected a clear gain in CPU, and found next to none.** With old and new servers [taking turns](relay-event-loop.md#measuring-on-a-busy-machine),
connects for a second of CPU rose by 0.8%, and by 2% with the later changes to the loop. With both ends on one core, a
connection and its close took 633, 609, 479, 562, 642 and 469 µs before, and 493, 452, 567, 635, 488 and 493 µs after, which
proves nothing. A third of that time is X25519 and a sixth Ed25519; system calls are under a quarter.

## Direct links

A QUIC link to each of four peers added about 33 kB. They are now [made only for a reason](direct-links.md#a-link-only-for-a-reason),
and a wake that needs none pays 234 bytes for one announcement.

## What was left

None of these was built, so the savings are estimates.

| Option | Would save, for a connection | Why not |
|---|---|---|
| The client resets in place of its FIN | 52 | A lost reset is not repeated, and would leave a dead connection for 30 minutes. It also discards unsent data. |
| No ALPN | 30 | A server that shares port 443 can be told apart by it. |
| No session ID or ChangeCipherSpec, fewer extensions | about 130 | `crypto/tls` has no such setting, and middleboxes expect the first two. |
| Resumption | less than its ticket costs | It also lets a server follow a device between networks. |
| TCP Fast Open | 52 | Its cookie identifies a client, and servers have it off by default. |
| No TCP timestamps | 12 a packet | A setting of the machine, not of a socket. |
| The first request in Hello's packet | about 150 for each that has one, and a round trip | A check-in would have to be made before the connection is known to work. |
| A smaller handshake of our own | about 500 | Home-made cryptography. |
