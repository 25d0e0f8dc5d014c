# A return seemed to cost twice as much

**Problem.** On an idle machine with 32 cores, `offline-week` returned to current in 5.4 and 10.4 s (p50 and p99) at `9a759ccc`. At `2e70910b` it took 14 to 16 and 37 to 47 s, with thousands of violations.

**Finding.** The same work costs no more than it did. Devices do more only when they are short of processors. One cause of that, the further relays, is removed in the last section. **The regression is only partly mended.**

## What a device costs

A thirtieth of the vaults, on a busy machine. Each row is one run of each build, side by side: `9a759ccc`, then the code before this change.

| | Own ms | Servers' ms | Messages | Sealed | Return, p50 / p99 in s |
|---|---|---|---|---|---|
| 14 servers, 32 shared cores | 204; 203 | 55; 55 | 87; 83 | 41; 39 | 1.8 / 10.7; 2.0 / 12.9 |
| 150 servers, 28 shared cores | 110; 112 | 58; 59 | 57; 64 | 27; 31 | 2.6 / 5.2; 3.5 / 6.2 |
| 14 servers, two cores each | 75; 84 | 37; 46 | 53; 80 | 27; 37 | 13 / 29; 17 / 49 |
| 18 servers, two cores each, a shorter run | 69; 65 | 36; 36 | 49; 52 | 23; 25 | 18 / 32; 22 / 41 |

In the third row the profile is flat but for dials, at 2.9 s for 2.1, and the further messages.

**Wrong guesses.** Compression, `Doubts`, the ranking of servers and the backlog's supplier are not among the large differences of the profiles. Allocation rose by 5%, seeding included.
The lab's watch on withdrawn warnings takes 0.6% of the time in the first row.

## A change that was undone

This is now [a trial](../lab/trials/hunt-only-while-brisk.patch), which applies to the parent of `b3c17662`. With it, `a-return-does-not-wait-on-dead-mailboxes` failed 22 seeds of 40.

The hunt for an absent peer's deposit spares handshakes in a crowd. But it begins with the first welcome, and a device took itself to be in a crowd only once something had come late.
So in a crowd that begins with the return, each device at once dialled two mailboxes for which it had no ticket. `TestInACrowdEditsGoFirst` missed that, since its devices are slow before they return.
Now the hunt dials only while the wait for an answer is at most 500 ms, which a slow first handshake rules out.

| By itself | Before | After |
|---|---|---|
| `TestASuddenCrowdDialsNoMailboxEarly`, over TCP: handshakes of each device in 10 s | 4.2 | 2.1 |
| Real programs, two cores each, one run: p50 / p99 in s | 10.4 / 24.7 | 9.8 / 23.4 |

The second row is within the noise. There, devices have tickets for their usual mailboxes, and the hunt reads those by datagram as before.

**The price.** A device with a round trip of over 167 ms and no ticket does not hunt. Its mailboxes open in their turns, 0.6 or 3 s apart.

## Also tried

Each of these later rules was switched off in the shorter run, once, on two cores that other work also used. The cores' other load differed, so the rows decide nothing, and the rules stay.

| Off | p50 / p99 in s |
|---|---|
| Nothing | 22 / 41 |
| A mailbox with a ticket takes no rest | 24 / 40 |
| The ramp's quick step | 17 / 34 |
| The hunt | 23 / 43 |
| Those three | 18 / 35 |
| Further relays after 20 s | 20 / 39 |
| All four | 23 / 40 |

The quick step is the one to try first on an idle machine: it too goes by lateness that a device has not yet seen. A second round on shared cores starved every build, `9a759ccc` included.

## On an idle machine

Eight builds ran at once, on four cores each, with 480 vaults. That is 15% more for each core than the whole workload has. Two runs.

| Off, in `92eb2be4` | p50 in s | p99 | Messages of a device |
|---|---|---|---|
| Nothing | 16; 12 | 61; 37 | 73; 71 |
| The ramp's quick step | 16; 11 | 64; 31 | 73; 69 |
| A mailbox with a ticket takes no rest | 15; 11 | 50; 38 | 72; 69 |
| The earlier hedge | 16; 13 | 57; 48 | 71; 74 |
| The hunt | 10; 10 | 31; 33 | 68; 70 |
| Further relays after 20 s | 15; 12 | 38; 31 | **55; 53** |
| All five | 11; 7.8 | 32; 20 | 50; 51 |
| `9a759ccc` | 8.9; 8.4 | 23; 27 | 55; 51 |

So the quick step was a wrong guess. In a real crowd every device still differs from some peer after 20 s, and [opened three more relays](bugs/a-crowd-hides-the-third-relay.md). It now does so only for a peer that no relay has delivered for 10 s.
The price is that a relay which passes on greetings and nothing else hides the others while the crowd lasts. Light devices keep the earlier rule. The scenario `a-crowd-that-is-heard-opens-no-further-relay` failed 20 seeds of 20 before.

| The whole workload | p50; p99 in s | Violations |
|---|---|---|
| `9a759ccc`, three runs | 5.3 to 5.6; 10.4 to 11.1 | none |
| `2e70910b`, two runs in turn with those | 14, 16; 37, 47 | 1,204; 3,509 |
| `965612a9`, profiled, while the host took about a seventh of the cores | 43; over 70 | 97,363 |
| `94bad39d`, with that fix, one run | 13; 29 | 296 |

The hunt is the likeliest rest. It stays, since it is what spares a return the wait on dead mailboxes.
