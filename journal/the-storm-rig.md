# An honest lab for the storm

**Decision.** Light devices run the product's own choice of ranks, ramp, muster and waits, and a test holds their traffic to real devices'. The storm includes the devices that stay online.
`keystead-lab storm` gives one real mailbox its part of that event.

**Problem.** The storm passed in the lab and missed on [a real network](storm-on-a-network.md). An earlier study by a model counted what one return brings the living mailboxes in 40 s, and found the lab too easy by about 1.8 times. We did not repeat its counts.

| | Reads | Check-ins | Datagrams sent | Handshakes |
|---|--:|--:|--:|--:|
| Real | 16.8 | 5.5 | 99 | 0.97 |
| Light, then | 8.7 | 4.0 | 69 | 0.20 |

Those light devices read all six mailboxes at once and kept them, so they never met the waits that set real devices' tail. And no storm had the 3.4 million who stay online: about 500,000 leases on each mailbox.

## Options

| Option | Verdict |
|---|---|
| The real scheduler, with no store | not built. A return costs it 30 to 50 ms, so one mailbox's 22,000 would need 25 cores |
| Scale the old script's counts up | not built. It gets the mean, and none of the feedback: who dials when a mailbox is late |
| Share every package that has no need of a replica, and script the rest | taken: `routes`, `ramp`, `muster`, `tuning`, `clock` and `courier`, under 900 lines of script |

## How the two are held together

The test plays one plan twice on the virtual clock, with real servers: 32 devices return, 30% have no UDP, two of six mailboxes die, and three vaults stay online. The servers do the counting.
The light vaults are given the ranks that the real ones had, or chance alone would use up the tolerance. Light against real, in twelve runs:

| Reads | Check-ins | Mailboxes' datagrams | Relays' datagrams | Handshakes | Bytes |
|---|---|---|---|---|---|
| -10 to +2% | -3 to +1% | 0 to +6% | -3 to +2% | -4 to +6% | -5 to -1% |

Those were before [returns were made cheaper](less-for-each-return.md). Since then the worst of six runs was 13% off, so the test now sums two. Three other seeds were within 12% in one run each. The test has idle servers, so it does not show that the two behave alike under overload. There both run the same courier, which makes the retries and dials.

**Wrong guesses.** Light devices seemed to make a fifth fewer datagrams, and we looked for messages that the script lacked. The test's outage was too short: servers were repeating notices to leases from before it.
And at first no real device mustered, since on a virtual clock the outage ended in the very instant in which the round began. The scheduler now notes that with a flag.

**What the traces showed of the product.** A device that is told that its network is back reads all six mailboxes at once, and then closes ranks 4 to 6 at the first welcome, with their answers on the way.
It opens them again 10 to 20 s later. And each word for an absent author draws a notice and a read from every peer, in every mailbox.

## The rig

One mailbox process stands for the 27 that live, with the product's default limits and a week's edits in each box. It runs the product's server inside the lab's program, so that its disk can be made slow or full.
It leaves out the relays' cost, liars, and vaults whose six mailboxes are all dead. One receipt's signature in 50 is checked.

## The baseline

The product as it was, on one core, with the devices on three. One run each. Waits are from return to current, at p99 and worst, in seconds. The open-file limit allowed 18,850 connections.
Other work shared the machine, and at times those cores: a mailbox that had more than it could do got only 0.5 to 0.9 of its core. So these are worse than a quiet machine would give, and late timers spread the load.

| Load | Without UDP | | Waits | Stored, p99 | Connections | Timers late, p99 |
|---|---|---|---|---|--:|---|
| 0.125 | 30% | | 3.7; 10.4 | 12.9 | 11,443 | 0.02 |
| 0.25 | 30% | | 12.9; over 40 | 32 | the limit | 1.0 |
| 0.5 | 2% | nobody stays online | 10.0; 19.1 | 20.0 | 2,500 | 0.18 |
| 0.5 | 2% | | 32; over 40 | over 40 | 15,501 | 8.4 |
| 0.5 | 2% | slow disk | 5.4; 16.8 | 20.0 | 6,082 | 1.4 |
| 0.5 | 2% | full disk | 14.7; over 40 | 34 | 6,108 | 2.5 |
| 0.5 | 2% | cold restart | 34; over 40 | over 40 | 15,248 | 14.7 |
| 0.5 | 2% | lost tickets | over 40 at p99 | over 40 | the limit | 18 |
| 1 | 2% | | 31; over 40 | over 40 | 13,664 | 12.4 |

That the slow disk did better than no fault shows the noise. Two things stand above it. With 30% lacking UDP, connections run out near load 0.2.
And light devices now have the tail of real ones: 10 s at worst on a mailbox with time to spare.
