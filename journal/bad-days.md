# Edits on a bad day

**Problem.** The targets are a p99 of 1 s for an edit when 40% of the servers die, and for a wake when a third are silent. The simulator could not measure them, since its dead servers refuse at once. A real one that has lost power says nothing, and a dial hangs for 8 s.

**Method.** `go test ./test -run Survey -survey 100 -v` runs the library, with real servers, on a virtual clock. Computing takes no time, nothing is lost, and round trips are 40 to 150 ms.
Each cell is 100 vaults of two devices, on 15 relays and 15 mailboxes, in seconds until the edit is on the other's disk. So the p99 is the second worst, and moves much from run to run: read it beside the patterns that the test prints.

| | Way | Median, after | Before: p99; worst | After, first run | After, second run |
|---|---|--:|---|---|---|
| An edit within 1 s of 40% dying | UDP | 0.1 | 3.7; 3.7 | 0.5; 0.5 | 0.5; 0.5 |
|  | gateways | 0.1 | 26.3; 27.3 | 0.8; 13.4 | 0.8; 6.3 |
|  | TCP | 0.1 | 3.3; 3.3 | 0.7; 0.7 | 0.5; 0.5 |
| An edit within a minute of that | UDP | 0.1 | 0.1; 0.3 | 0.5; 0.5 | 0.2; 0.5 |
|  | gateways | 0.1 | 17.2; 24.2 | 0.2; 0.7 | 0.5; 0.5 |
|  | TCP | 0.1 | 0.3; 3.3 | 0.1; 0.1 | 0.1; 0.3 |
| A wake, with a third dead | UDP | 0.1 | 0.7; 0.7 | 0.7; 0.7 | 0.7; 1.0 |
|  | gateways | 0.3 | 1.3; 1.4 | 1.8; 1.8 | 1.0; 1.3 |
|  | TCP | 0.2 | 0.7; 0.9 | 0.3; 0.4 | 0.3; 0.7 |
| A wake after three days, with 60% gone and still listed | UDP | 0.1 | 10.3; 10.3 | 1.2; 1.3 | 1.1; 1.5 |
|  | gateways | 0.4 | 2.9; 10.3 | 2.9; 2.9 | 2.4; 4.6 |
|  | TCP | 0.2 | 0.9; 9.1 | 1.2; 1.5 | 1.5; 17.2 |
| The same, and a new edition has dropped them | UDP | 0.1 | 0.6; 0.6 | 0.6; 0.6 | 0.6; 0.6 |
|  | gateways | 0.4 | 2.1; 2.2 | 2.0; 2.2 | 1.8; 1.9 |
|  | TCP | 0.2 | 0.6; 0.6 | 0.6; 0.6 | 0.6; 0.6 |
| An outage ends, unannounced | UDP | 0.7 | 2.2; 2.8 | 1.5; 1.5 | 1.2; 1.3 |
|  | gateways | 1.0 | 3.9; 5.3 | 1.7; 1.8 | 1.7; 1.7 |
|  | TCP | 1.1 | 4.9; 5.1 | 1.9; 2.5 | 1.7; 1.7 |
| The same, and a third have died | UDP | 0.9 | 3.8; 4.3 | 4.5; 6.6 | 1.7; 2.6 |
|  | gateways | 1.1 | 5.7; 6.1 | 3.1; 3.2 | 3.2; 3.3 |
|  | TCP | 1.5 | 9.4; 18.2 | 5.7; 6.6 | 7.5; 7.7 |
| The same, and the author is away | UDP | 0.5 | 2.8; 3.6 | 1.5; 1.5 | 2.6; 3.6 |
|  | gateways | 0.8 | 2.7; 4.6 | 1.7; 2.4 | 4.3; 4.5 |
|  | TCP | 0.9 | 7.5; 7.5 | 4.1; 4.3 | 5.0; 7.7 |

The first run after is of the first four fixes below. The second is of nearly all; its 17 s was a vault that had lost all eleven servers, which now takes under 10.

## What each change gained

| Cause | Seen in | Before | After |
|---|---|--:|--:|
| [Both held gateways die](bugs/two-dead-gateways-deafen-a-device.md) | an edit, without UDP | up to 27 | 0.8 |
| [An answered call is timed as a slow peer](bugs/an-answered-call-is-timed-as-a-slow-peer.md) | an edit as both relays die | 2.5 to 3.7 | 0.5 |
| [Six dials must fail first](bugs/a-wake-waits-for-six-dials-to-fail.md) | a wake without six mailboxes | 9 to 10 | 1.1 to 1.5 |
| [Gaps in the redials, and a connection that was hung up](bugs/an-outage-ends-unnoticed-on-tcp.md) | the worst after an outage, on TCP | 5.1 | 1.7 to 2.5 |
| A `sync` waited twice for a sleeper, though another peer had answered | a round trip of 100 ms; loopback | 0.8; 0.2 | 0.6 to 0.7; 0.1 |

**Four gateways, not two.** A device can be reached only by a connection that it holds. With 40% dead, two are both gone for 16% of vaults, three for 6.4% and four for 2.6%. Asking more often would pass the idle budget.
So the relays ranked third and fourth, which it watched through the first two, now get connections of their own. By arithmetic that is 30% more connections at the relays, if 30% of devices lack UDP. The simulator's estimate of such a device's idle bytes fell by a fifth. The real programs' were not measured again.

## What a crowd's devices add to its overload

Counted in [the rig](the-storm-rig.md) at load 2, devices that only stood by read the living mailbox about as often as those that returned. Four reads in five came as they took a mailbox off standby, in place of one that had died.

| Change | Result |
|---|---|
| A mailbox that comes off standby is not read: it has been watched | None of those reads, in the simulator. Not timed by itself |
| A sleeper that lacks nothing is called by the relays alone, after 20 minutes. One with an edit calls by itself | On real machines such calls had been a quarter of what an idle mailbox took in, and half of what it sent. A sleeper that lacks an edit is called as before. Not timed by itself |
| A server whose dial has failed is tried every 22 s while another works, and a lease is kept while its gateway brings other answers | 27 tries in a minute became 5 at most. In the rig at load 2, alternately: a p99 of 8.8 and 8.4 s before, and 8.0 and 4.0 after. The devices' timers were 0.2 to 0.9 s late, so this shows little |
| **Lost:** [not dialling a silent mailbox for a minute while others answer](../lab/trials/leave-a-covered-mailbox-undialled.patch) | At load 1.5, a p99 of 2.1 s twice, against 0.9 and 1.0. It also broke the 30 s in the courier's random faults. I had taken dials for pure harm, but one that is shed is how a device learns to slow down |

## What stands in the way

- **All four gateways die** for one vault in 40 when 40% do. Its devices without UDP then hear nothing until their next ask, up to 26 s.
- **An outage that ends unannounced** is found by about one new server every 2 s, which is [the budget for redials](../internal/host/paths/budget.go). With a third dead, a few vaults draw several dead ones in a row. That is the 7 s on TCP.
- **Two devices that share only a mailbox on standby** meet 10 to 20 s after an outage on TCP, when standby begins. That is by a reading of the code, and fits a tester's 20 to 26 s. Opening it sooner would put six more handshakes from each such device into a storm, and was not tried.
- **A wake whose first three mailboxes are dead** takes 0.5 s more than another, and one without any of the six 1 s more. By gateways, each further failover adds a dial.
- **A `sync`** still spends 0.2 s on the local network when a peer is absent, and three round trips before it takes that peer to be away. Its visit to the outer mailboxes, which its exit code rests on, follows from that.
