# What a short visit costs

**The problem.** [Datagrams](datagrams-on-the-device.md) made a wake quicker, and some things worse than in 22f47cc: a `sync` at 64 kbit/s, the bytes on TCP alone, the first wake where UDP
is blocked, and an edit while the relays are silent. None had been traced. We logged each message and datagram of the real programs, behind a packet-level link, and read the logs.

**The roofline.** A relay's handshake and its Welcome take three round trips, and so do a read, a read of the standby mailboxes and a check-in there. Without relays it is two, or one with nothing new.
At 64 kbit/s, the six copies of a new edit and the three heads with receipts need 2 s to go up.

## Figures

One `sync`, with the peer away, 5 relays and 6 mailboxes, and every password compared afterwards. Each cell has the range of three runs. The builds ran side by side at a load of 70 to 120, which adds up to 0.8 round trips of 300 ms.
Quieter runs gave 3.0 to 3.2 for the first two rows.

| | 22f47cc | Before | Now |
|---|---|---|---|
| Round trips, 0 to 10 missed edits | 10.3 to 10.7 | 3.0 to 3.2 | 3.2 to 3.8 |
| With an edit of its own | 16.3 to 17.3 | 11.1 | 3.2 to 3.6 |
| Three mailboxes and no relay: 0; 1 or 10 missed; its own | 5.1 to 5.6; the same; 11 to 12 | 3.1; 4.0 to 5.1; 11.1 | 1.1 to 1.3; 2.1 to 2.7; 3.2 to 3.8 |
| Seconds at 150 ms and 64 kbit/s: 1; 10; its own | 3.3 to 3.7; 4.5 to 4.7; 5.2 to 5.5 | 2.2 to 3.5; 3.5 to 3.9; 6.6 to 7.5 | 2.3 to 2.7; 3.3 to 3.4; 3.3 |
| kB on TCP alone: 0; 1; 10; its own | 19; 26 to 31; 33 to 34; 29 to 30 | 19; 30 to 32; 46; 35 to 36 | 18; 28 to 33; 35 to 36; 35 |
| The same with 2 relays and 3 mailboxes | 9; 17 to 21; 22 to 26; 20 to 21 | 9; 16 to 19; 23 to 24; 20 to 21 | 9; 16 to 18; 22 to 23; 19 to 20 |
| The first wake with UDP blocked, one edit | 10.2 round trips, 27 kB | 27 and 45 kB (once) | 9.3 to 9.4, and 31 to 33 kB |

**Still worse: the bytes with six mailboxes,** by about 2 kB for missed edits and 5 for its own. A statement or a small deposit now goes to all six, where 22f47cc wrote to three. That is the price of `sync`'s verdict, and we left it.
At 600 ms and 64 kbit/s with UDP blocked, ten edits took 46 kB for 36, though 5.7 s for 9.3. That was not traced.

| Change | Its gain by itself |
|---|---|
| A round with a local-only edit does not wait for a peer when every server says that nobody is there | 11.2 to 4.2 round trips |
| Receipts do not wait for the standby mailboxes, which give none | 4.2 to 3.1, when those answer last |
| A path's first try is given the time of one full datagram on the slowest link | 64 kbit/s: 35 to 37 kB became 27 to 30 |
| No part is fetched, and no further mailbox asked, while an answer is arriving | with the row above, 32 kB for 35 in the simulator's mean; one real run in three had taken 47 to 49 for 36 |
| A standby mailbox on TCP is asked for 2 kB of backlog, as by datagram | ten edits: 39 to 40 kB for 45 to 47 |
| No call and no farewell goes to a channel that is empty | about 2 kB on TCP |
| One finished handshake and no datagram mean a dial, and two silent servers speak for the rest | UDP blocked: 32 to 34 kB for 40 to 41, and eight round trips fewer |
| A request that moves to a connection is timed from then | that first `sync` at 600 ms and 64 kbit/s: 6.8 s for 14.8 (once) |
| The command connects and syncs in one round, and without relays dials one mailbox, not three. The second needs the first | nothing new: 1 round trip for 3 |
| That dial ends when nobody is there | missed edits: 2 for 3 |
| A lease carries one Packet of up to 1,180 bytes at a time | `both-relays-silent` meets its 400 ms in 40 seeds of 40, for none. A larger edit still goes by deposit, a round trip later |

The README's other figures, in six runs of each at 150 ms: a start with one edit 0.2 to 0.3 s (22f47cc: 0.5 to 0.7); with 1,000, 1.6 to 1.7 (1.5 to 1.6); 2,200 records at 256 kbit/s 40.0 to 40.8 (39.3 to 39.6);
a pairing 2.7 to 3.1 (2.2 to 2.5). **The last two are worse.** Each trial of a mailbox now needs a dial; making that while the last source drains gained 0.3 s, which may be chance. A pairing waits one round trip more,
to leave word in the mailboxes. Four pairings by themselves took 2.2 to 2.6 s, and the rest was not traced. A password behind 2 MB took 0.7 s (0.9), and 3 MB up to four devices 29 s, once each.

## One edit with two of five online

It costs 44 kB in three minutes, of which 6 are idle traffic. It was 47, and **the aim of 35 is missed by 3.**

| Part | kB |
|---|---|
| The push by two relays, both legs, and its acknowledgement | 5.6 |
| Three deposits | 8.1 |
| Three heads with the other mailboxes' receipts | 7.9 |
| The second device reads the three deposits | 6.3, and 2 to 4 for heads that it had yet to see; 12 before |
| Calls for the absent, notices and the author's word | 7 |

The second device used to read every absent peer's head from every mailbox. One that is behind cannot have deposited anything of use, so it is now left out, and one mailbox is read ahead of the others.
The first alone gave 42 to 48 kB, and both 44 in three runs of three. Each remaining part catches a kind of liar. Taking one mailbox's head as showing that the others' deposits are whole would save 3 kB,
but a deposit can be cut short in one mailbox alone, so that was not built.

## An idle daemon

kB an hour, in three windows of 312 s, with eleven servers and two connections. The NAT is the kernel's, with random ports and a timeout of 30 s.

| | Peer online | Peer away | Budget |
|---|---|---|---|
| IPv4 | 144 to 145 | 178; 186 in two windows of six | 180 |
| IPv4 behind that NAT | 144 to 145 | 178 | 180 |
| IPv6 | 199 to 201 | 239 | 245 |

## Wrong guesses

- We took the 64 kbit/s figure for a matter of bytes. Most of it was nine round trips of waiting for a peer, which a narrow link stretches. The earlier counts had all been of missed edits, never of a device's own.
- `sync --timeout 5s` beside a daemon did use its whole timeout, in 22f47cc too. It had been fixed already: the commit before b62502d3 shows it, and 361 syncs since took 2.3 s at most.
- A peer that spoke by lease was given a connection, as any other. Where only UDP passes, that dial failed and took the path down. `TestAnEditComesByDatagramsAlone` caught it.
- A request that a connection overtook left its lease behind, so the channel seemed peopled for 90 s. The late reply is now used to end it. A device that is cut off still leaves one.
