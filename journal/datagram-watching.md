# Watching a mailbox over TCP, or by datagrams

**Replaced** by [sealed datagrams and leases](datagrams.md), where news costs no connection.

**Decision.** A device keeps a TCP connection to each mailbox that it watches. Asking "anything new?" by UDP takes a twentieth of the mailbox's
memory and no open file. But it misses the idle budget of 20 kB an hour, and with no relay it makes an edit slower and three times as large.
Commit `8c00f62` has it, and `1f89647` removes it.

## The problem
Mailbox connections run out first: 750,000 on each of 40 mailboxes if 10 million devices are online. [Watching fewer mailboxes](mailbox-watching.md)
lets one liar delay an edit, and polling over TCP cost 1.5 MB an hour. A datagram needs no handshake, so it might make polling cheap.

## The options
**TCP.** The mailbox sends a notice on the open connection. One [kernel probe every 25 s](liveness.md) finds connections that have died.

**Datagrams.** After 5 quiet seconds the device gives the mailbox a *lease* over TLS: a random ID and key. If a first datagram is answered, it closes
the connection. It then sends an *ask* of 20 bytes every 25 s: the ID, a rising number and an 8-byte HMAC. A deposit makes the mailbox send a *ring*
of 13 bytes, at once and again for each later ask. The device then connects and reads as usual. Relays get no kernel probes meanwhile. It took 480 lines.

- With `KEYSTEAD_DOORBELL=answered`, every ask gets a reply, and three unanswered tries bring TCP back. With `quiet`, only news gets one.
- With `KEYSTEAD_RING_PACKETS=1`, a packet sent to the whole box rings too. Otherwise only a deposit does.

## Figures
Real programs on loopback, each run in its own network namespace, on a busy machine. Counts are firm, and times are rough.

    keystead-lab bench idle --records 30 --for 300s --count 4
    keystead-lab bench edit --no-relays --records 30 --count 12 --pause 12s --settle 10s
    go run ./lab/watchcost

**An idle device**, with two relays and three mailboxes, over IPv4:

| | TCP | Answered | Quiet |
|---|---|---|---|
| IP bytes in each of the first three 5-minute samples | 1,248 | 3,204 | 1,728 |
| Scaled to an hour | **15.0 kB** | 38.4 kB | 20.7 kB |
| The fourth sample, in which the 20-minute Pings begin | 1,428 | 3,520 | 2,136 |

By arithmetic, Pings add up to 2 kB an hour, and IPv6 would make the quiet form 29 kB. Asking every 29 s would bring it to 19 kB with Pings over IPv4,
and leave one second to connect and read.

**An edit with no relay**, until four other devices have it. Each run has 12 edits, far enough apart for the connections to close. Asks were answered.

| | Runs | Median of each run | Slowest | TCP bytes for an edit, all devices |
|---|---|---|---|---|
| TCP | 3 | **8 to 12 ms** | 30 ms | **20 kB** |
| Deposits ring | 4 | 129 to 131 ms | 163 ms | 87 to 92 kB |
| Packets ring too | 3 | 48 to 76 ms | 133 ms | 64 to 73 kB |
| One mailbox frozen: TCP | 1 | 9 ms | 25 ms | 16 kB |
| One mailbox frozen: packets ring too | 1 | 69 ms | 542 ms | 60 kB |

A ring is followed by a new connection, so a real link would add three round trips at the receiver, and two at the sender. With relays up and everyone
online the two were alike: 12 against 11 ms, and 14 kB.

Our first two runs in which deposits ring, one answered and one quiet, had an edit of **95 s** and one of **92 s**, and the first also one of 10 s.
The machine's disk was full at about that time. Eleven more runs with a trace, of 102 edits, had none over 2.5 s. We did not prove the cause.

**The mailbox**, with 5,000 watchers, three alternating runs. The kernel's memory for sockets and its time for probes are left out, which favours TCP.

| For each watcher | TCP | Datagrams |
|---|---|---|
| Resident memory, after a collection | 5.5 to 5.6 kB | **0.26 to 0.30 kB** |
| Open files | 1 | **0** |
| Processor time for a Ping, or an ask | 16 to 17 µs | 15 µs answered, 8 to 9 µs quiet |
| So for an idle hour: 3 Pings, or 144 asks | **0.05 ms** | 2.1 ms answered, 1.2 ms quiet |
| Connecting and reading | 0.6 ms, once | 0.8 to 0.9 ms with the lease, after every ring |

For 750,000 watchers that is 4.2 GB against 0.2 GB, and 0.01 of an idle core against 0.3 to 0.4.

## What a liar could do
No datagram carries an edit or a receipt, so none can make a device accept anything. The rows marked *tested* have a unit test. The rest are reasoning.

| Who | Does | Result |
|---|---|---|
| The mailbox | says "nothing new" falsely | As with a notice withheld on TCP, nothing signed proves it. The other two mailboxes ring. |
| The mailbox | rings for nothing | A connection and a read, about every 6 s. |
| Anyone | sends junk, or an ask or reply with any one bit changed | No lease changes, and no reply is believed (*tested*). |
| Anyone | repeats an ask from another address, or an old "nothing new" | Ignored (*tested*). |
| Anyone | asks in a victim's name | It gets at most 13 bytes for 20 (*tested*). That amplifies nothing, but the mailbox is a reflector with no rate limit. |
| Anyone | takes many leases | A million fill the table, and later devices stay on TCP. There was no limit for each address. |
| On the path | forges "unknown lease", which a restarted mailbox cannot authenticate | One more connection, as a TCP reset would cause. |
| On the path | gets a copy of an ask there first | It takes the ring, and can repeat that with each ask. |
| On the path | drops UDP once the connection has closed | Answered: TCP is back within about 30 s. **Quiet: the device is deaf, and cannot tell.** |
| On the path | watches | The ID is in the clear, and links a device's addresses until its next lease. |

## Wrong guesses
- The estimate was 25 kB an hour. That holds only for a form that cannot tell silence from "nothing new". The safe form costs 38 kB.
- We expected rings for deposits to be enough. But an author first sends its edit as a packet, and deposits only after 100 ms without an answer.

## Why TCP
The only form near the budget can go deaf, and the other costs nearly twice the budget. TCP must stay anyway, for writes, for proxies and wherever UDP is blocked,
so datagrams would be a second transport with a format of our own. What they save is about 4 GB on each mailbox, with every device online at once.
If connections do become the limit, start from the answered form with rings for packets, and raise the idle budget to 40 kB.
