# Sealed datagrams under a TLS ticket

**Decision.** Small requests go as sealed UDP datagrams, under a stateless ticket whose key comes from the pinned TLS. An idle device holds a lease, not a connection.
Streams of edits and bulk stay on TLS. This entry is about the format and the servers; [the device's side](datagrams-on-the-device.md) has its own.

## The problem
At `22f47cc` a wake took three round trips and about 300 µs of a mailbox's core, nearly all of it the handshake. An idle device cost each of eleven servers 12.4 kB.
Redials swamped the mailboxes in [the one run of 600,000](storms.md).

An empty wake needs one receive (1.2 µs), one send (5), four AEAD operations (0.6 each), a look-up (3) and a share of a signature (1.5): about 13 µs.
X25519 takes 70 µs and a signature 35, so a wake that is ten times cheaper can afford neither.

## The options
These figures, and those above, are from an earlier trial by a model, on one core and the real store. Only the first row was measured again. Its code is `lab/trials/transports.patch`.

| Transport | An empty wake, µs | Held when idle | One edit at 150 ms and 2% loss, p50 / p99 in ms |
|---|---|---|---|
| TLS | 299 | 12.4 kB | 454 / 1,481 |
| TLS with resumption, in a plain server that took 417 without | 294 | | 454 / 1,657 |
| QUIC; with 0-RTT | 559; 450 | 71 kB | 153 / 657 with it |
| Noise NK; IK (the handshake alone) | 330 to 454; 487 to 517 | | |
| HPKE for each request (the server's half alone) | 55 to 94 | | |
| Datagrams with a ticket | 50 | 131 to 295 B | 154 / 390; asking two mailboxes, 152 / 155 |
| The same with `recvmmsg` and `sendmmsg` | 57 | | |
| That, with batched receipts and the index in memory | 16 | | |

Relayed Packets by datagram were left out: they need congestion control of our own, and relays were never the bottleneck.
A second model then broke the trial in fifteen ways, among them repeated nonces, 8,991 bytes reflected for 300, and honest mailboxes convicted.
[The rules](../docs/spec/datagrams.md#rules) come from that, and are tests in `datagram` and `booth`.

## Where the build departs from the trial
| Question | Taken | Instead of |
|---|---|---|
| Asking for a ticket | An ALPN name | A frame, which `22f47cc` refuses as malformed |
| Spare tickets | None | Three, for privacy. Each would keep a secret that its successor is meant to erase |
| Finding a lease | By address and port | A visible number, by which a network could follow a device |
| Versions | For each lease, carried from one to the next | For each channel, which needs state for it and a lock shared with the store |
| A lease's key | Derived from a serial of 8 bytes | 32 stored bytes |
| A turn | Ends when the queues are empty | A pause of 2 ms to fill batches, which was 3x cheaper at 10,000 wakes a second but delays all |

## Figures
`keystead-lab mailload --boxes 60000 --readers N`: the mailbox on one core, the load on two, boxes drawn by Zipf's law, every answer checked.
The machine was shared, at load averages of up to 380, and the last three rows may have shared their cores with another such run. Figures are wakes for a second of the mailbox's processor time.

| | Readers | Empty | One edit, from the store at first | One edit that is in memory |
|---|---|---|---|---|
| `22f47cc`, one run | 60,000 | 3,175 | 3,017 | |
| Datagrams alone, one run | 60,000 | 18,868 | 12,170 | |
| With batched receipts and reads from memory | 20,000 | 40,201; 47,170; 36,530 | 16,194; 17,544; 17,241 | 26,201; 26,201; 25,641 |
| And one system call for an answer's pieces (`UDP_SEGMENT`) | 20,000 | 37,383 | 18,265 | 30,000 |
| And `GOGC=50` | 20,000 | 36,866; 37,736 | 17,937; 20,000 | 30,769; 30,151 |

The last three rows ran alternately, three times. Three runs, all in the last two rows, met the script's limit of 70 s and gave no figure; the nine took ten minutes.
In a profile of empty wakes, system calls took 32%, and first reads of a box 29%: those go to a worker and to Pebble, and are signed alone.
Loopback charges a sender for delivery too. No real network card was measured.

A mailbox now reads all indexes as it starts, which removes those first reads from empty wakes. Alternate runs after that, with 20,000 readers, at load averages of 110 to 190:

| | Empty | One edit, from the store at first | One edit that is in memory |
|---|---|---|---|
| `22f47cc` | 2,759; 2,857; 2,857 | 2,608; 2,825; 2,706 | 2,681; 2,882; 2,581 |
| Now | 46,729; 47,393; 49,383 | 17,857; 18,957; 19,139 | 28,846; 30,075; 31,746 |
| Gain, pair by pair; the targets are 15x, and 10x with an edit | 16.6 to 17.3x | 6.7 to 7.1x | 10.4 to 12.3x |

| `GOGC` | Resident bytes for each of 120,000 leases, one run | Empty wakes by TLS, on 600 boxes and no core of its own |
|---|---|---|
| 100 | 370 | 2,186; 2,410; 2,235, against 2,235; 2,532; 2,740 at `22f47cc` |
| **50**, which a mailbox now sets | 290 | 2,051; 2,273; 2,020 |
| 25 | 240 | |

A lease itself has 104 bytes; the rest is its two indexes, its floor and the collector's slack. A relay keeps the default, since its heap is connections.
So a wake by TLS costs a mailbox 9 to 36% more than it did, in these noisy runs.

## Wrong guesses
- The first load opened and checked each answer as it came. It was slower than the mailbox, whose batches then stayed small.
- Carrying a device's versions over to its new address looked free. It hid [a running copy](bugs/H5-a-copy-takes-its-folders-lease.md).
- One `--rough --copies` seed in 150 seemed to show a stall. It was the simulator's: it counted a path as its own spare, and so backed off for 22 s.

## The simulator
It runs the product's courier and booth under `--datagrams` and `--rough`. TCP stays its default, so that kept seeds and planted bugs keep their meaning.
About 1,300 seeds of the default, `--turns`, `--phones`, `--copies` and `--thieves` scripts passed. The scenarios found the copy above, and [lost word of a removal](bugs/H4-word-of-a-removal-is-lost-on-its-way.md).
With both relays silent, an edit to a device 150 ms away no longer arrives within 400 ms: it goes by deposit, notice and read.
