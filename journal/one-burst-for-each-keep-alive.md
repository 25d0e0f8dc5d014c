# One burst for each keep-alive

**Problem.** A phone's radio stays on for about 10 s after any packet, so an idle device pays for the number of its bursts and hardly for their bytes.
`keystead-lab link idle` showed two trains: leases were asked every 26.3 s, and connections were tested every 25 s. They drifted through each other every eight minutes.

**Roofline.** Many NATs forget after 30 s, and the promise is 30 s. So there must be a burst about every 26 s: 137 an hour, and 1,370 s of radio.

## What was tried

For an hour, from one sample of six minutes each, so that one burst counts as ten. There are two relays and three mailboxes, unless stated.

| State | 0.7.0: bursts, wakes, seconds on, kB | Now |
|---|---|---|
| The peer is online | 290, 190, 2,527, 75 | 140, 140, 1,411, 73 |
| It is away | 290, 190, 2,526, 75 | 140, 140, 1,411, 73 |
| An edit is pending | 130, 130, 1,310, 86 | the same |
| Eleven servers; with an edit pending | | 140, 140, 1,411, 160; 130, 130, 1,313, 175 |
| TCP alone, with an edit pending | | 130, 130, 1,310, 95 |

- **Kept: connections are tested just after the leases are asked.** That is all of the table's gain. Without leases the tests keep their own 25 s.
  With them, a forgotten connection is found after 29.3 s at worst and not 28, but a lease brings the news meanwhile.
- **Rejected: asking leases every 25 s.** It adds 5% to the bytes, and calls for an absent peer, every 26 s, would drift instead.
- **Kept: a Ping goes with a call where the kernel shows no acknowledgements,** which is everywhere but Linux, and behind a proxy. It used to follow 2 s later.
  On a virtual network, twelve beats with an edit pending had 24 bursts, and now have 12 or 13.
- **Kept: a device takes its beat from another's calls.** Of three devices with one away, only one does the calling, and its calls wake the other's radio. Two tokens a beat apart are taken for such calls.
  Without this the listener had 23 bursts in twelve beats. A liar can forge the rhythm, but sets the beat at most once in 25 s, as the device's own calls do.
  Its asks then come every 26.0 s. With this and the next change, the simulator, which does not count the kernel's tests, shows 207 kB an hour for 203 in [its dearest case](bugs/idle-budget-is-missed-while-a-peer-is-away.md).
- **Kept: the beat has a phase, which outlasts an outage.** It used to count from the first lease, so a crowd that came back together asked together for ever, and the connections' tests would now have joined in.
  A device returns to its own phase at its second beat. Doing so at the first would add asks just as the servers recover.

## Left

Not in the burst: a direct link's keep-alives, and the Pings for a proxy that closes idle connections. Without leases, and outside Linux, calls and tests still drift. No real radio was measured.
