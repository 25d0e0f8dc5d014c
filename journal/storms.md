# When every device returns at once

**Decision now.** The order of dials after an outage, and nods, stay. The rest has been replaced: see [exchange.md](exchange.md) and [redials.md](redials.md).

**Decision.** After an outage a device dials its usual servers one at a time, waits longer when answers are slow, and adds a fourth
mailbox while every relay is down. [Package tuning](../internal/sync/schedule/tuning/tuning.go) has the paces. The pokes, and the check-in at every wake, that
are counted below were version 1's: [docs/spec/sync.md](../docs/spec/sync.md#exchanges) has what replaced them.

**Problem.** Three 20,000-device workloads missed their deadlines on one machine, and we had put that down to too few
cores. A profile showed 144 ms of CPU for each device, spread over everything, where five handshakes and a catch-up should
take about 15. So we counted messages by the function that sent them, per device and ten seconds. The work was
feeding on itself.

| What the counts showed | Why |
|---|---|
| 10 mailbox and 7 relay connections, where 3 and 2 are needed | every server had failed during the outage, so all 11 ranks were wanted; then slow dials timed out, and widened the search again |
| 7 pokes in ten seconds, each drawing a greeting and an answer on 3.5 paths | a peer that was merely queued looked silent |
| waits that never grew | they went by a round trip measured before the outage |
| 1.6 sweeps of all ranks | peers unheard for a week had ten seconds to answer |
| 20 reconnections in 45 s to a mailbox that alters replies | a dropped connection was redialled within 2 s |
| each edit cost every device three check-ins | even when all peers had it already |

## What was tried

`offline-week` with a quarter of its vaults on 8 cores, on a machine that other work was using. One run each, so
neighbouring rows differ by no more than noise.

| Change, each added to the last | Violations | Path back to current, p99 | The same in `total-outage` |
|---|---|---|---|
| None | 9,038 | 68 s | 32 s |
| Trust the usual five servers again when the first answers; measure round trips afresh; greet only the silent | 1,539 and 3,547 | 44 and 54 s | 11.8 s |
| Open them one at a time; answer one copy of a poke; no quick pokes for silence | 272 | 28 s | 12.3 s |
| Slow redials of a mailbox that fails check-ins; put off check-ins that tell nobody anything | 84 | 23 s | 9.6 s |
| Open the next path only when the last has done its work | 19 and 58 | 19 and 22 s | 8.3 s |
| At half size on 16 cores: the same | 3 | 20 s | |
| Four times as many lab processes (dropped, not committed) | 15 | 18 s | |
| Wait longer when the device's own timers run late | 0 | 14.5 s | |

The lab also gave its devices' collector more memory in the fourth row. The full-size runs are in [lab-full-size.md](lab-full-size.md).

**Wrong guesses.** We expected a hot spot, and there was none above 4%. Late timers turned out to be a weak signal, since Go
runs a timer's goroutine ahead of those woken by the network. A slow dial now counts too.

## What review took back

An independent reader found four faults in these changes, none of which 2,000 random histories had shown.

| Saving | Fault | Now |
|---|---|---|
| No signature check for a statement in its author's own envelope (4% of CPU) | envelopes use static keys, so a copy of the *reader's* folder can seal one in any name, and make an edit look synced | always checked |
| A nod for a statement with the expected counter | a clone has the same counter | for the very statement |
| No check-in when all peers have answered | a device recovered from a backup is no peer yet, and went unheard for six hours | one mailbox at once, the others after 20 s |
| Trust in the usual servers, and a wait for each | with silent servers, up to 48 of 300 runs took over 30 s | it ends after 10 s |

A device now waits 5 s instead of 1 before checking a peer's receipt against the mailbox. At first a crash in that time lost the
chance of a proof, so the receipt is stored, within a second (`receipt-survives-crash.txt`: 65 of 100 seeds lost the proof before, none after).

## A fourth mailbox while the relays are down

With every relay down, a vault whose three mailboxes all lied waited for the relays: 40 and 45 s on one machine, 111 and 184 s on
1,000. The promises allow that, but an honest mailbox was one rank away. The writer can tell that nobody answers. The reader cannot,
since its peers might as well be asleep, and whatever the writer says goes through the liars.

| Option | Verdict |
|---|---|
| The writer alone goes deeper | nobody is there to read |
| A greeting every 15 s, and deeper ranks when no peer answers | on paper: 5,000 signature checks a second for 20,000 devices, in the middle of the outage, and most vaults have a sleeping peer |
| All six ranks | on paper: twice the connections on the servers that run out first |
| **One more rank, spread over 8 s by vault** | chosen: a third more. With 4 liars among 40, 1 vault in 91,390 is stuck, where 1 in 2,470 was |

Two scenarios (`*-mailboxes-without-relays.txt`) failed 100 of 100 seeds before, and none after.

## A crowd of wakes

`stale-mailbox` ends with 16,000 devices waking at once, and five forks were once flagged after more than 5 s. We meant to pace wakes as
returns are paced. These runs had 7,500 devices on 12 cores of a shared machine, one run each, and differ by about a second from noise alone.

| Change | Connections at the peak | Latest flag | Wake to current in the crowd, p99 |
|---|---|---|---|
| None | 48,500 | 3.3 s | 6.7 s |
| Events go straight to their reader, with no goroutine between | 48,600 | 2.2 s | 5.6 s |
| And a sweep of all ranks ends when the device sleeps (kept, as is the last) | 45,300 | 1.9 s | 5.7 s |
| And the best relay and mailbox open first, the others waiting up to 3 s (not committed) | 40,700 | 1.2 s | 2.9 s |
| The same, waiting only seven round trips unless all are slow (199c1bc) | 41,900 | 2.7 s | 4.5 s |
| Both relays at once, and only mailboxes wait (3ee03d8) | 42,000 | 2.1 s | 4.9 s |

The flags were raised in time. They waited in Go's run queue, once for each goroutine on their way.

**Staging lost.** Its best form halves the crowd's wait, but for the first seconds of every wake a device has one relay, and an
edit waits if that one is silent (`silent-relay.txt` failed). The forms that protect edits gained little, and mistook a change to a
more distant server for a crowd. The edit is the main job, so a wake still opens all five paths at once.

## Nods

Four peers' answers were 5 kB of an empty wake's 21. An answer must prove that it is fresh and that nothing has changed, and
a MAC under the pair's key does both in 29 bytes, where a statement took 578. Its sender learns nothing new of the greeter,
though, so after an hour it answers in full. A first wake after a long sleep therefore saves less ([wake-bytes.md](wake-bytes.md)).

## Even pacing

In the first 30 s of `offline-week`'s return, a system-wide profile gave 31% to dials and 27% to the core. Devices made 8.5 connections where 5 are
needed. A vault that had not agreed opened another path every 2 s, and all 11 ranks after 10 s. Under load no vault had agreed by then.

Every usual path must still be open within 30 s, or a relay that begins to lie could break that promise. So they are now spread over that time: 6 s apart
while the vault agrees, and within 22 s if it does not. Meanwhile a device does not poke, and news that nobody waits for may wait 5 s instead of 2.

Full size on 16 of 32 cores, one run each. Other work on the other 16 changed their speed by up to 1.4 times, which is more than most rows differ.

| Change, each added to the last | `converged` | `fork_flagged` | Seconds over 90% busy | Connections a device | Packets by relay |
|---|---|---|---|---|---|
| None | 4,518 | 187 | 47 | | |
| [Roundups](roundups.md) | 7,492 and 10,292 | 390 and 541 | 51 and 56 | 8.5 | 103 |
| Even pacing | 5,938 | 259 | 51 | 7.2 | 95 |
| Longer waits when slow | 1,055 | 84 | 36 | 7.0 | 72 |
| The same with later fixes, beside busier neighbours | 4,258 | 368 | 49 | 6.8 | 81 |

On the slower 32-core machine, 89f80d7 **still failed three times of three**: `converged` 3,640, 1,176 and 6, and `fork_flagged` 581, 358 and 69, with
44, 32 and 28 s over 90% busy. Its host withheld 1,761, 156 and 136 s of processor time. Earlier code had been busy for 33 to 50 s there, on another day.

A [paired run](roundups.md#it-saved-no-processor-time) at the end showed no gain from all this, and a worse p99. What is left is the five handshakes and three check-ins of every device, which on the slower machine we estimate at 27 s of all its cores, with the catching up.

| Not built | Why |
|---|---|
| Spread vaults over 16 s instead of 8 | `total-outage` would miss its 10 s on a machine that can meet it, and the devices of a vault have no common measure of the crowd to choose by |
| Measure Go's run queue as that signal | only the lab puts 1,250 devices in one process |
| One flush for all packets of one read | about 8% by the profile |

`crowd-then-one-path.txt` guards the 30 s. Its first form made every mailbox slow, so that the only path was a liar's; the old code failed 11 of 20 seeds of it and the
new 4. The promise does not cover that, so the committed form leaves one mailbox honest.
