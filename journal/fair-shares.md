# Sharing a server, and keeping it useful under overload

**Decision.** Traffic beyond a rate is its own vault's debt, and the rate pays debts off in equal turns. A full server takes a place from its largest user.
A queue in the kernel that never empties is cut short. The [rules](../docs/operate/servers.md#sharing) are in the manual.

All figures are from `keystead-lab shareload`, with real server processes and simple clients that check their answers. "Before" is `aced9cc9`.
The machine was shared, at load averages of 55 to 150 on 24 cores, so clients were often slow themselves.

## Greedy tenants

In an earlier trial by a model, a megabyte did not pass in 45 s beside 1,000 senders at its own address, or 100 at others under `--max-rate 2`. 170 roaming phones used up an address's 4,096 connections.
All had one cause: one account for a whole address, which bound while the server was idle.

Seconds for the slowest of eight passwords, each with two new connections, and for a megabyte there and back. Before has one run. After has the range of two to six, on several builds.

| The others | Password before | After | Megabyte before | After | An equal share |
|---|---|---|---|---|---|
| One vault of 64 senders, same address | 16 | 0.01 to 0.1 | over 90 | 0.3 to 0.6 | 0.24 |
| 500 vaults of two, same address | 7.8 | 0.01 to 1.4 | over 45 | 58 | 60 |
| The same, fetching from a mailbox | 7.7 | 0.07 to 1.0 | over 45 | 67 | 68 |
| 500 vaults at another address | 0.34 | 0.07 to 0.35 | 0.26 | 0.03 to 0.26 | |
| 50 vaults at four others, `--max-rate 2` | 6.3; by datagram over 45 | 0.04 to 0.13 | over 45 | 4.8 to 5.0 | 4.8 |
| One vault, 20,000 check-ins a second, same address | by datagram over 45 | 0.08 to 1.0 | 0.08 | 0.4 to 1.4 | |
| The same from 1,000 vaults | not run | 0.7, by datagram to 1.0; on a starved server to 29 | | 0.1 to 0.3; starved, to 66 | |
| 16 vaults use up the address's disk allowance | over 90 | 0.01 to 0.02 | over 90 | 0.05 to 0.1 | |
| 5,000 idle connections, same address; after, on a server of 4,096 | over 45 | 0.05 to 0.9 | over 45 | 0.04 to 1.7 | |
| 5,000 stalled handshakes, same address | over 45 | 0.04 to 3.5 | over 45 | 0.4 to 2.3 | |

Of 10,000 devices that connect at once from one address, take a lease and make a box, 4,096 were served. Now all are: p99 5 to 6 s on a relay, and 8 to 17 s on a mailbox.

## Options

| Question | Taken | Not taken |
|---|---|---|
| Rates | Debts, paid in turns of 2 KiB by site (an IPv4 address or IPv6 /48), address and vault. It holds nothing while rates suffice, and a call takes 80 ns | Fair queueing ahead of one bucket: a cost is known only afterwards, so one packet to 63 peers stops everybody, and datagrams cannot queue. Least served first: made-up vaults always win. Both only reasoned |
| When a sender resumes | With 32 KiB still owed | With nothing owed: it lost the rest of each tick, and got 39% where half was its share |
| Finding the largest user | A sample of 16 connections, or 32 leases | A heap, and a count for every address of two million leases |
| A stalled handshake's place | In a crowd, 250 ms and three round trips | 2 s for all: a neighbour's password took 26 s |
| Memory for one address's bulk | Three eighths: 482 MiB resident under 1,000 senders of whole mebibytes | Thirteen sixteenths: 812 MiB |
| Disk | A reserve for small boxes and for edits | Deleting the largest user's deposits, for which the mailbox has signed |

## Ten times the load

Answers a second that came within 1 s. Senders wait for nothing, and ignore `busy`. Busy loops left the server a quarter of a core, since the clients could not offer ten times a whole one.
The last column is the second of two phases of 2 s.

| | Best, before | At ten times | Best, after | At ten times |
|---|---|---|---|---|
| Mailbox, wakes | 12,304, 12,726, 11,221 | 0, 0, 0 | 10,256, 10,126, 12,060 | **6,952**, 9,712, 11,251 |
| Relay, wakes | 16,825 | 0 | 14,138 | 14,081 |
| Mailbox, check-ins | 1,680, 1,587, 1,546 | 0, 0, 0 | 1,829, 1,557, 1,510 | 1,516, 1,557, 1,283 |
| Relay, handshakes | 883, 875, 927 | 701, 866, 711 | 884, 881 | 849, 828 |
| Mailbox, handshakes | 809, 794 | 619, 562 | 849, 853 | 770, 770 |

In the run in bold the server got only 0.16 of a core, which was not traced. Memory stayed under 100 MiB, and all was answered again within 2 s of the load's end. Before, check-ins were still 6 s late after 4 s.
The rows for datagrams had queues of 100 ms. With today's 200 ms, nine runs kept 79 to 100%, but their clients managed only two to seven times the load.
The best rate of wakes is lower: by up to a fifth here, and by 1 to 10% on a whole core. The ledger explains about 3%.

On loopback the sender pays for what the kernel drops, and on a real host the server would. Only one handshake in 61 is finished, and one receipt's signature in 61 verified.

- **Datagrams.** 64 queues of a mebibyte held a second of wakes, or many of check-ins. Small queues would lose every burst, so only one that never empties is cut.
  Judging after 100 ms alone also cut those of a server that was merely kept from its core, and a check-in took up to 7 s. Asking for 16 reads too, with longer queues, made that 1 to 2 s, against 0.9 before.
  The least queues and 512 check-ins under way are still too much for a very slow server: an emulated one that manages 300 a second answered after 3 s.
- **Dials.** Accepting and closing what will never get a handshake takes the handshakes' time. With eight accepted for each, most runs kept 66 to 79%; with four, 63 to 95%; with two, 85 to 96%. The backlog is then what is full, so it is cut too.
- **Newest first can starve the oldest.** With 128 clients that dialled again and again, a slow server let some time out. One that has waited 2 s now gets every fourth turn. A server that manages only 60 a second still lost some.
  Without the 2 s, those turns went to clients about to give up. This may be why `mailload` had timed out on a busy machine; twelve runs did not repeat that.
- **Cheap work first lost.** [The trial](../lab/trials/cheap-work-first.patch) slows handshakes and puts check-ins off while datagrams queue, since a device that hears nothing dials.
  At twice the load, unanswered requests fell from 4,700 a second to 1,400. At three times it gained little, and at full load it cost 14% of the answers. One run each.

## A host with 512 MB

The earlier settings had been tried with few connections. With 1,000 senders on each server, a password never arrived, probably for lack of `--max-memory`, so there is now more of it and there are fewer connections.
A mailbox with the new settings and 150,000 leases allowed, held to 400 MB by `prlimit --data`, peaked at 222 MiB in a storm of 150,000 devices.
`both` in an emulated machine of 512 MB took 12,000 vaults, 90 s of 10,000 check-ins a second, and then 6,000 senders of mebibytes.
It peaked at 262 MiB, with 115 MiB still available. Each is one run.

## A slow link, measured again

One run each gave 9.6 s for the slowest of eight passwords, against 4.5 before, and that was taken for a regression. A model tester repeated it with 30 runs of each server, side by side,
and timed every password. The 100 senders were at four other addresses, on a link of 10 Mbit/s with a queue of 50 ms.

| | Passwords | p50 | p90 | p99 | Slowest of eight: median | Range |
|---|---|---|---|---|---|---|
| Before | 529 | 2.15 s | 4.2 | 9.7 | 4.7 | 2.7 to 10.2 |
| After | 520 | 2.17 s | 4.5 | 8.3 | 4.5 | 2.7 to 12.6 |

So it was chance. A first batch of 12 runs each had misled too, with medians of 3.7 s before and 4.7 after.
The link drops three packets in ten with either server, so a password's time is probably that of its handshakes' retries, which double. The server's shares do not come into it, since no rate of its own is reached.
A fair queue on the link should help, but the test machine's kernel has none.

## Still not shared

- **The link.** With 100 senders on 10 Mbit/s, a password takes [seconds](#a-slow-link-measured-again) and a megabyte over 90. With `--max-rate 6Mbit` they took 0.9 and 13 s, but only after about a minute,
  in which the senders probably filled the kernel's receive buffers. 8 Mbit had not helped after two. Finding the link's speed from round trips was not tried.
- **The processor, within the rates.** Connections take equal turns. On an emulated machine, 1,000 senders on each of its servers made a password take 11 to 13 s.
- **Neighbours who make up vaults without end** look like a crowd. They can use up their address's new boxes and heads, overdraw its rate, or fill its one queue of datagrams. Other addresses lose nothing by that.
- **A disk that many addresses have filled** refuses everybody's parts, and vaults go to stand-ins.

## Each share

What is short is taken from whoever uses most, so thousands of devices can be behind one carrier's address. Here an IPv6 /48 counts as one address.

| Short | What happens |
|---|---|
| A rate | Addresses get equal parts, and so do the vaults at each. A vault waits only once it is 32 KiB ahead of its part. By making up vaults, an address can get 1 GiB ahead, once; then its new connections and datagrams are refused |
| Connections | A newcomer takes the place of a quiet connection of the largest address, if that has more than 16. An address with half of them all replaces its own |
| Leases | An address with about a quarter of them loses one for each newcomer |
| Handshakes | An address with many waiting takes turns with the rest, and loses its places first |
| Memory | A connection may hold an eighth of what the others leave, and an address half of all |
| An address's disk allowance | Bulk data stops at three quarters. Vaults under 2.5 MiB go on to seven eighths, and each vault's first 80 KiB of edits to twice the allowance. Both sizes scale with `--address-disk` |
| The processor | Datagrams and dials that would wait over about 200 ms are dropped, so that the rest are answered in time |
