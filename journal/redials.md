# One budget of dials

**Decision.** All of a device's redials take turns, 1.5 to 2 s apart, however many of its servers are down. Only one at a time may wait long for a
connection. A dial that a server has accepted is never begun again for being late. For 25 s after a total outage, a server that fails gets no stand-in while
another of its role works. [Package paths](../internal/host/paths/backoff.go) has the rules, and [fleet-runs.md](fleet-runs.md#a-27th-of-the-fleet) the runs.

**Problem.** In the one run of 600,000 devices, three in five had no mailbox a minute after the servers returned. The mailboxes were idle, and their machines were swamped
with SYNs. We had blamed the rate of dials. Counting packets showed that the rate was the smaller part: Linux repeats an unanswered SYN at 1, 2, 3, 4, 5
and 7 s, and a device had up to eleven such dials hanging. So a machine that began to drop packets was offered six times as many SYNs.

| A device with 11 servers down, each second | Before | Now |
|---|---|---|
| Dials, if they are refused | 1.29 | 0.57 |
| SYNs and resets, if they are refused | 2.58 | 1.14 |
| SYNs, if nothing answers | 7.72 | 1.71 |
| The same with 5 servers | 3.60 | 1.69 |
| The same with 2 servers | 1.45 | **1.64** |

`go test ./internal/paths -run OutageCosts -v` counts these on a fake clock. Silence still costs half as much again as refusal.

## Options

| Option | Verdict |
|---|---|
| Longer random back-offs for each server | Not built. With 11 servers at 21 s each, one device in a hundred would take 7 s to notice that all had returned. Even turns take 2. |
| No spare servers while nothing answers | Not built. Any of the eleven may be the only one that returns, and the promise is 30 s. That sets the floor: a dial every 2.2 s. |
| Strictly one dial at a time | Not built. Eleven silent servers at 8 s each would break the promise. |
| Brief dials only | Not built. A link with a round trip of 2 s would never connect. |
| **One patient dial, and the rest for 1.9 s** | Chosen. The brief limit grows to twice the time of the latest answer, so a slow link or a long queue still gets in. |
| **Report a handshake as down at 8 s, and wait until 22** | Chosen. A frozen server gets its stand-in as before, and a crowded one does no handshake twice. |
| **After an outage, search only the role that is in trouble** | Chosen. Unreachable mailboxes used to make a device open all five relays. |
| **No stand-in for 25 s after a total outage** | Chosen after the first run on many machines, in which a third more mailbox connections were made than were needed, and then closed. |

The last one took the mailboxes' processor time over two outages from 234 to 139 s, and the busiest one's connections from its limit of 18,848 to 11,860. Some of that is the
first run's late start, which crowded its warm-up.

**A wrong guess.** Mailboxes reset 180,000 handshakes in that first run, and we suspected the rule that gives a dawdling handshake's place to another after 2 s. The resets
began 10 s after the crowd did, which is the server's time limit for a Hello. It serves the newest first, so by our reading these were connections on which it had done no work. We left the server alone.

## On one machine

| Test, one run each on a busy machine | Before | Turns and patient handshakes |
|---|---|---|
| 4,000 devices and 16 servers on two shared cores: deliveries unfinished 70 s after an outage | 5,197 | 220 |
| The same: `converged` violations | 15,735 | 4,098 |
| 1,000 devices, whose mailboxes share a queue of 2,500 packets a second: its load late in the outage | full, and 800 to 1,600 dropped a second | 600 to 700 a second, none dropped |
| The same: a mailbox is connected, p50 / p99 | 10.3 / 32 s | 6.7 / 28 s |
| The same: path back to current, p50 / p99 | **2.3 / 5.8 s** | 4.2 / 8.8 s |
| At 1,500 packets a second: a mailbox is connected | 18.9 / 60 s | 13 / 54 s |
| The same: path back to current | **2.0 / 5.7 s** | 3.5 / 10.8 s |

## What it costs

- If only some servers return, a device takes longer to find one: up to 24 s for one of eleven, where it took 9. That is why the path came back later behind the narrow queue.
- If a liar returns just before the turn of an honest spare server, the 10 s of trust in the usual servers come on top of those 24. By arithmetic that can pass 30 s. No run has shown it.
- A crowd of *wakes* is not paced, since a waking device cannot tell it from a frozen server ([storms.md](storms.md#a-crowd-of-wakes)). It still opens spare mailboxes.
