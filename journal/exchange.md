# Who tells whom, and when a mailbox is written

**Decision.** Relays are for peers that are here, and mailboxes for peers that are not. Reading never writes. The author of an edit collects the
acknowledgements, and gives its word on who holds it. Each peer has one retry clock, and the retry is a call of a few bytes.
The rules are in [the protocol](../docs/spec/sync.md#exchanges), and bulk data is in [transfers.md](transfers.md).

## The problem

Every device told every other after each change, and every look at a mailbox was a write. Three rounds of tuning timers
([chatter](chatter.md), [storms](storms.md), [roundups](roundups.md)) did not move the cost, so the scheduling was written anew.

`go test ./lab/sim -run Costs -v` counts IP bytes in the simulator. The last column is from real programs on emulated links.

| | Before | After | Target | Real |
|---|---|---|---|---|
| Wake with ten missed edits, in round trips | 5.0 | 3.0 | 3.4 | 3.0 to 3.1; all of `sync` 3.0 to 5.1 |
| One edit, 5 of 5 online | 129 kB | 18.5 | 22 | 17 |
| One edit, 32 of 32 | 6,700 kB | 285 | 400 | 296 |
| One edit, 2 of 5, and three minutes | 98 kB | 31.8 | 35 | 32 |
| Six return with 12 edits | 1,300 kB | 199 to 228 over six seeds | 150: **missed** | |
| An empty wake, at the device | 18.5 kB | 10.6, and no mailbox write | 12 | |
| State with 32 devices | 44 kB | 26.5 | 33 | |

Of the six devices' bytes, about 41 kB are handshakes, 80 each edit carried once to five readers, and 30 one signed answer from each. So 150 is the floor
of this design. The rest is the greetings' copies on the second relay, the reads, and pulls for greetings that were sent before their reader had come.

## What was tried

| Option | What happened |
|---|---|
| A small backlog inside the slot's head | not built: with ten edits outstanding, each new one rewrites 7 kB six times. It is in parts, which one mailbox encloses in its answer |
| Notices that carry the head | 6 kB an edit for each watcher. A notice is now a counter, and a deposit reuses a sent statement only when it is complete |
| Answer each greeting at once | six return: 682 kB |
| Gather greetings for half the wait, and enclose no backlog in a broadcast | 330 kB |
| And one relay for the broadcast, and no new slot while every peer is here | 207 kB |
| Gather for a fixed 250 ms | a `sync` gave up after 100 ms, and reported that it had reached nobody |
| Acknowledge by whichever path was first | after one call answered through a mailbox, that mailbox carried every edit: 614 kB with 32 devices |
| Deposit only after an acknowledgement has had its time | kept. **With every relay silent, an edit is now one missed acknowledgement later.** `silent-relay.txt` allows 200 ms, and misses that in 6 seeds of 12 |
| Verify peers' receipts only when they would convict | not built: it saves two signatures a wake, and an unverified receipt must not evict a verified one |

An honest mailbox that hides nothing cannot be told from a liar with nothing to hide. Two scenarios had no absent device, so nothing was deposited in them any more. Each gained one.

## Wrong guesses

- We thought that a short statement which its reader cannot expand needed only one request to spell it out. A copy's request is ignored, and 16 of 300 `--copies` seeds failed. It now stays unsettled until a full one comes.
- The 2-of-5 case cost 49 kB with real programs and 33 in the simulator. A newcomer had never been able to read its sponsor's head, so it did not know whose the slot was, and read all three mailboxes. That explains about 4 kB. We did not trace the rest, which was gone in the next run (32 kB) and may have been load.
- A device counted as in touch once any mailbox had answered. After an outage a stand-in often answers first, and 17 of 60 seeds erased history before seeing a removal. It now waits for its usual mailboxes.
- We thought that a notice proved a deposit complete whenever the reader already held its statement. But the reader might have had that statement from another
  mailbox, or live just after a deposit that had nothing else in it. Two devices could then each leave an absent third to the other. A script of the command line
  failed in that manner once in about 350 runs, and 1,280 simulated attempts did not; we found the hole by reading, and cannot show that it was that run's cause.
  A statement is now either sent live or put over an incomplete deposit, never both, and only one that came live vouches for a deposit.
- We thought that a mailbox which splits devices that are all online costs nothing, and need not be noticed. A run of real daemons then used a forked mailbox
  between two removals, and nobody said so. A device now shows its receipts to one peer after it first writes a slot. Every peer would cost the square of the devices. In 40
  simulated pairings through such a mailbox, a warning or alarm came in 8 before and in all 40 after. A split that begins later, with nothing deposited, still goes unseen.

## Overload

Crowd detection is gone. One wait serves everything: three round trips, or twice what an answer or a timer was lately late by.

`offline-week` with 250 vaults ran beside the code before this change, on six cores that other work also used. All runs were overloaded, to different degrees, so only the two sides of a row can be compared.

| Change, each added to the last | Path back to current, p99: before, after | `converged` violations | Processor seconds, with servers |
|---|---|---|---|
| Late answers are used | 70 s, 70 s | 5,554; 12,530 | 205; 199 |
| No sweep or stand-in while answers come late | 25.5 s, 36.3 s | 0; 615 | 200; 182 |
| The first paths open as soon as the last has done its work | 48.8 s, 51.4 s | 1,123; 1,402 | 219; 204 |

At first an offer that came after its pull was given up was dropped, so an overloaded device fetched nothing at all. Even with that mended, **the new code is no better under overload**.
It moves a third fewer bytes and spends 43% less on what it receives, but dials, flushes and the lab itself take most of the time. The target of half the processor time is missed.
In the simulator, six devices that need 200 ms for each message send 207 messages, where quick ones send about 55. The target was a third more.
