# Relays as gateways

## The problem

A device without UDP held a connection to each of its six mailboxes and five relays. With four million devices online, each 1% of such devices is 6,000 connections at every mailbox,
so the default of 50,000 is gone at 8%. Every phone in a browser is such a device, and the target has 30%. A browser could also use only servers that have a web certificate.

An earlier model had run only the mailbox's side, on one core at the plan's load. With 30% without UDP it gave no connections for 13,400, 24.0 s of processor for 27.9, and a p99 of 0.68 s for 1.3.
That was not repeated. It left out what a relay pays, which turned out to be the price.

## The design

[The specification](../docs/spec/gateways.md) has the bytes and the rules. Only the first choice was built both ways; the others are reasoned.

| Choice | Not taken | Why |
|---|---|---|
| Sealed datagrams ride the relay's connection | Fewer direct connections | Below |
| The choice of gateway is in the courier | A socket beneath it | A socket cannot tell a silent gateway from a silent mailbox, or end a lease that a lost connection has stranded. In the courier, real, simulated and light devices share it |
| A tag in front of each datagram | A port at the gateway for each flow | A relay would need some 30,000 sockets, and a mailbox could not tell one client's ports from many clients' |
| A tunnel is a WebSocket of its own, with the target in its address | Streams inside the held connection | Those need flow control, and bulk would delay edits. Pairing has no held connection. To the dialler a tunnel is only another address |
| A gateway proves an address by the pinned handshake, at first use | Trusting the list | Anyone who gets on a list could name a victim's address |
| A blocked device probes with an up of no lease | A Ping | Where only the way back is blocked, a Ping would move the lease to where nothing arrives |
| Tags lie beside the table of leases | In each lease | Tried: a lease then took 185 bytes, past its test's bound, and most have no tag |

## What it gains and costs

`keystead-lab storm --public --cores 1 --relays`, on four cores: one mailbox, five real relays that share a core, and light devices. The hop from a gateway to a mailbox is taken to be as long as a device's own, 40 to 150 ms.
"Fewer" is the cheaper direct way: a device without UDP leaves out the servers on standby. It is still in the rig, as `--without-udp fewer-connections`. Times are processor seconds in 40 s. Waits are those of devices without UDP, from return to current.

| Without UDP; devices | Way | Mailbox: connections | time | MiB | Relays: connections | time | MiB | p99 of each run, s | Slowest |
|---|---|--:|--:|--:|--:|--:|--:|---|---|
| 30% of 7,356 | connections | 9,010 | 19.1 to 20.7 | 473 to 489 | 21,320 | 9.9 to 10.4 | 351 to 432 | 1.1, 1.7, 1.2 | 1.8 to 3.9 |
| | fewer | 6,570 | 16.4 to 18.0 | 420 to 445 | 14,720 | 8.4 to 9.6 | 293 to 382 | 1.9, 1.1, 1.1 | 8.8 |
| | gateways | **720** | **14.3 to 15.8** | 410 to 437 | 14,720 | 15.8 to 16.7 | 312 to 406 | 1.7, 1.5, 2.5, 0.7 | 4.8 to 5.2 |
| All of 5,927 | connections | 18,855, which is full | 29.6 to 31.0 | 582 | 29,400 | 9.1 to 9.6 | 495 to 500 | 7.4, 6.5, 6.8 | 28, and twice over 40 |
| | fewer | 17,600 | 15.6 to 15.8 | 473 to 498 | 11,850 | 5.5 to 5.9 | 267 to 355 | 2.2, 5.2 | 8.8 |
| | gateways | **470** | **12.7 to 13.8** | 401 to 415 | 11,870 | 21.8 to 22.4 | 412 | 4.2, 1.0, 1.3 | 5.4 to 8.0 |

The loads are 0.1 and 0.08 of the plan's, since open files and four cores allow no more with real relays. **The waits are not to be trusted:** the machine was busy, and in most runs the devices' timers ran 50 to 1,500 ms late.
Most direct runs, and the first with gateways, are of slightly earlier commits. Memory leaves out the kernel's, for sockets. At so low a load much of a server's time is waking up, so these times do not scale to a capacity.

So the same return was also played on a virtual clock, where no processor is short: 979 light devices, five relays and twelve mailboxes of which four are dead, and nobody standing. Two runs each.

| Way | Median, s | p99 | Slowest | An edit is stored: median; p99 | Mailbox handshakes | Relays' MB |
|---|--:|--:|--:|---|--:|--:|
| All have UDP | 0.06 | 0.50, 0.57 | 0.9 | 0.6 to 0.7; 3.7 to 4.2 | 10 | 15 |
| Connections | 0.20 | 1.25, 1.30 | 3.0 | 0.7 to 0.8; 4.6 to 5.0 | 6,100 | 23 |
| Fewer | 0.19 | 2.19, 2.39 | 8.8 | 0.8; 3.8 to 4.4 | 5,600 | 20 |
| Gateways | 0.30 | **0.52, 0.55** | 0.8 | 1.4 to 1.9; 6.5 to 7.1 | 54, with the gateways' 40 proofs | 91 |

**Gateways were chosen.** Leaving out standby saves only a quarter of the connections, since a third of the mailboxes are dead and the rest must stand in. That moves the break from 8% to about 11%, or 16% on a calm day.
With gateways a mailbox has almost none, and a quarter less to do at 30%. The prices:

- **Relays take 1.6 times the time at 30%,** and 2.3 times at 100%. Scaled to the plan's 13,300 devices a relay, that is about 0.7 of its core through the storm, where it was 0.45. That is arithmetic, and leaves little slack.
  In a profile, the gateway's own work was 30% of a relay's time, most of it in the two system calls that each datagram needs. That is roughly 20 to 40 µs a datagram, against a floor that I reckon at 5, when nothing has to wake. Batching them was not tried.
- **Relays carry four times the bytes** of such a device, since its mailbox traffic passes them twice.
- **The median wake is a hop longer,** and an edit that returns with its device is stored later: the muster waits in proportion to the round trip.

## What went wrong on the way

**A path opened before its gateway did.** The first read then waited for the relay's dial, and the scheduler took all of that for the mailbox's round trip. Its musters grew by seconds.
On the virtual clock, and before other changes to the return, the p99 was 2.3 s and the slowest 11.4, and an edit was stored after 5.0 s at the median. Opening the path only once a gateway is connected gave 0.74, 4.6 and 2.6 by itself, in a shorter run.
In the rig, the slowest at 30% went from 8.0 and 9.6 s to about 5, but the p99 from 0.8 to those above; late timers hide whether that is real. I first blamed the mailbox's limits, and then a trace from an overloaded machine, which showed nothing.

**Each dead mailbox had devices dial another relay.** A line that was silent through both held gateways called the third, unless something had just been answered. That made 2,000 needless connections among 2,200 devices.
Now it first asks a lease that works, and there are none.

**An idle device passed its budget of 180 kB an hour.** Each of its nine answers came in a segment of its own, with an acknowledgement. A gateway now holds an answer for up to 150 ms, for the others.
Real programs, two minutes each, with headers counted from the kernel's segments: 273 kB an hour before, **160** after, and 142 with eleven connections. A browser's outer TLS adds to that, and was not measured.
My first version queued the answers and put off the write. That would have held up any packet that came meanwhile, since a queue that is not empty is taken to have a write due.

## Lying gateways

A relay's lies in `lab/liar` apply to what it passes back. The sly one, `split_view`, drops notices by their size and passes all else.
With real servers on a virtual clock, one liar of the two held relays cost nothing, because a device never leaves all its mailboxes with one. With two or all four lying, an edit took until the next ask and a dial: 25.6 s at most.
`keystead-lab sim --gateways` passed 290 seeds of its random, phone and copy scripts.

## What it does not do

The figures above are from before a device [held all four gateways](bad-days.md).

- A client that uses every gateway [can spend](bugs/one-client-spends-what-all-gateways-may-add.md) their joint allowance of a mailbox's store for a day. Browsers then cannot deposit bulk there. Others are not affected.
- A gateway knows nothing of an edition that came and went while it was down, and a mailbox knows a gateway only by the addresses that the list gives it.
- A network that loses only full datagrams still keeps its connections.
- Workloads of `keystead-lab run` have no gateways.
