# Datagrams, on the device

**The problem.** A device held eleven TLS connections, and a wake took three round trips before it had read a mailbox. A `sync` with a peer away took ten.
In the one run of 600,000 devices, redials swamped the mailboxes. [The format](../docs/spec/datagrams.md) was settled first. This entry is about who uses it, and when.
What it left worse or untraced is followed up in [what a short visit costs](short-visits.md).

## What was measured

Real programs, 5 relays and 6 mailboxes, a packet-level link in network namespaces. The machine's load average was near 100, so counts are firmer than times.

| | 22f47cc | Now |
|---|---|---|
| Round trips until a starting daemon has 1 or 10 edits from a mailbox (5 servers) | 3, from an earlier trial | 1.0 |
| Round trips of a whole `sync`, peer away, 0 to 10 edits | 10.1 to 10.3; 5.1 with 5 servers | 3.1 to 3.2; up to 3.6 in busier runs |
| One missed edit at 150 ms and 2% loss, p50 and p99 of 600 wakes, three runs in turn | 463, 466, 466; 672, 785, 668 ms | 158, 158, 159; 211, 181, 218 ms |
| The slowest of those wakes | 1,423 ms | 642 ms |
| IP bytes of that `sync`, with 0, 1 and 10 edits | 19, 27, 33 to 34 kB | 11, 24 to 26, 30 to 35 kB. The first after the link grew slower took 16 for 11 |
| An idle daemon's connections; kB an hour with its peer here, and away (209 s, once) | 11; 16, 115 | 2; 145, 177 |
| The same with `--tcp-only` | | 11; 16, 101 |
| One edit with 2 of 5 online, in three minutes, less idle traffic (once) | 69 kB | 65 kB. The aim was 35; not traced |

| `sync`, peer away, in round trips | |
|---|---|
| With `--tcp-only` | 6.4 to 8.1 |
| UDP silently blocked | 10.6 the first time, and then 8.4 to 10.5. The first costs 51 kB, and the second 31 |
| On 22f47cc's servers | 10.3 to 10.9 |
| Three mailboxes and no relay, with 0, 1 and 10 edits | 3.3, 4.4 and 5.7, against 5.1 to 5.5 |

On TCP a `sync` with one edit took 30 kB where 22f47cc took 27, and with ten 36 to 47 for 33. That was not traced.

| Change | Its gain by itself |
|---|---|
| Reading by datagram | an edit after 1 round trip for 3; `sync` 8.1 for 10.2 |
| A second mailbox is asked for 2 kB of backlog | p99 under loss 181 to 218 ms, against 652 without (one run) |
| Servers say that nobody else is in the channel | `sync` 3.1 for 8.1; on TCP alone 6.5 for 10.2 |
| A standby mailbox is asked for 2 kB of backlog only | with the end of a needless dial, 33 kB for 41 with ten edits |
| An ask leaves out an unchanged version | 5 kB an hour |
| Asks wait 20 ms for the calls that can ride in them | 177 kB an hour for 206 |

## Choices

**One state machine between the scheduler and the existing connections** (`internal/sync/courier`). It says when a connection is wanted, and leaves dialling and its budget as they were.
So the library and the simulator share it, and a device without tickets takes the same path through the code. Teaching the scheduler two transports was not tried: each of its waits would have needed both cases.

**A path is on one transport at a time.** Once a request has gone on a connection, no answer to its datagrams counts. Letting the first of the two win would gain part of a round trip in a rare case, and
would need the other answer to be recognised and dropped. Each change of transport costs a read, since a notice may fall between the two.

**A connected socket for each path.** The system then reports a closed port or a missing route at once, so a dead server costs no more time than a refused dial did. One shared socket would save eight descriptors, and lose that.

**A doubt is kept for each ticket, not for each network.** The plan was to remember for a day that a network has no UDP. But a device cannot tell networks apart reliably, and a server with a closed UDP port needs the same treatment.
A doubted path dials at once and tries a datagram beside that, so a wrong doubt costs one slow wake.

**A silent server is dialled only after a try has gone unanswered.** With dials at their old pace, they would usually be the first to find a server that has returned, and bring back the crowd of handshakes.
In the package's test, nine paths come back from ten minutes' outage with one handshake.

**`Alone`, in place of a call by datagram.** To end `sync` in three round trips, a device must learn by then that no peer is online. Calling through the relays at once would do that too, but each online peer would send a greeting that
a lease cannot carry. The flag costs one byte, and a relay that lies with it could as well drop the greeting. A peer that connects a moment later is missed by that `sync`.

**The sizes.** A path costs about 400 bytes of state and 300 of ticket, by a count of fields. The aim of a few hundred for a whole device is missed.

## Wrong guesses

- We expected datagrams alone to bring `sync` to three round trips. It stayed at five, and eight with standby servers: all of that was waiting for absent peers.
- The first form of `Alone` gained nothing, since it applied only in a hurry, and the round left its hurry and then waited again. With a long wait in force that took 10 s.
- A standby relay now comes up before the usual ones, which need a handshake. It was taken for a stand-in, and dialled.
- On a link of 64 kbit/s, a full datagram takes longer than the retry's wait. Eight requests drew 24 kB for an answer of 9. A read for a backlog now has 180 ms more.
- Random faults showed a device late, at over 30 s, in 7 seeds of 3,000: one slow answer had lengthened its waits, and then UDP was blocked. An unanswered ask now leads to a dial within 1.8 s, whatever was measured.
- With no relays, reading every mailbox by datagram and then dialling it cost 22 kB for 15, and eight round trips for five. Only one gets that head start now.

## When a device dials instead

A device's first connection to a server brings it a ticket. From then on it reads and writes that mailbox by [datagram](../docs/spec/datagrams.md), in one round trip, and watches it by a lease.
It keeps connections only where edits stream: to the relays in use, usually two; to any other server by which a peer is speaking; and to the usual mailboxes if the list has no relay. A `sync` dials only the first of those, and gives that up if nobody else is there.

| It also dials a server when | |
|---|---|
| A request is over 4 kB, an answer over 13 kB or a Packet over 256 bytes (one of up to 1,180 can come by lease, or repeat an edit through a mailbox), or a part is fetched or uploaded | at once |
| The port is closed, or the server cannot read the ticket | at once |
| An answer is a refusal, names a limit or fails a check | at once, since a thief with the ticket could have sealed it |
| Two tries go unanswered | after 0.3 s at least; 1.5 s for a check-in, or if other datagrams are answered; up to 8 s for an ask or a bare check-in, if the server has just answered; [1.5 to 4 s](overloaded-mailboxes.md) for a mailbox that used to answer |
| Two leases in a row are gone when first asked | a NAT forgets within 26 s |
| A relay on standby may have lost a Packet for it, or has restarted | to greet its peers there, since one may reach no other server |
| The ticket is 20 to 28 days old | to renew it |

After 10 idle seconds the device tries a datagram, and hangs up if that is answered. The wait grows, up to an hour, if it is not, or if the connection is soon needed again.
Where a connection worked and datagrams did not, the next start dials at once, and tries a datagram beside that at most every ten minutes. While none is answered, two servers stand for all.
So only the first wake on such a network waits. `keystead doctor` says how many servers answer over UDP, with small datagrams and full ones.

Tickets are in one sealed file beside the second copy of the head, and in no backup. Losing it costs a handshake with each server.
They are dropped at a removal, with new keys, and when the folder is found to be restored. A ticket changes with each answer, so an onlooker sees the same one
on two networks only after a crash, or if no try on the first was answered.
