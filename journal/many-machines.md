# From 10 machines to 1,000

**Decision.** The promises are tested on many machines with real delay, loss, fsync and power cuts, since one machine has none of
those. These runs are of format version 1, at the commits named. [fleet-runs.md](fleet-runs.md) says how the lab now handles clocks and
larger fleets.

**Problem.** One machine has no round trips, loses no packets and cannot test `fsync`. We went up in steps, with three
sites (40 ms inside one, 80 to 150 ms between), 0.5% loss and liars among the servers. Every device synced its disk.
Traffic ran through tunnels on shared virtual machines, whose speeds vary, and clocks agreed only to tens of ms.

| Machines | Commit | Devices | Relays down | Other faults | Edit to peer, p50 / p99 / max | Violations |
|---|---|---|---|---|---|---|
| 10 | be560e2 | 150 | 1 min | 5 power losses, pause, partition | 80 ms / 387 ms / 2.9 s | 0 |
| 100 | c840628 | 2,000 | 2 min | 4 power losses, pause, partition, 1 destroyed | 82 / 134 / 403 ms | 0 |
| 1,000 | 15cfb13 | 20,000 | 10 min | 5 power losses (2 on mailboxes), 2 pauses, partition of 11, 2 destroyed | 79 ms / 150 ms / 184 s | 71, see below |
| 10 | ab18919 | 150 | 40 s | none; delay between two pairs of sites only | 92 / 187 / 198 ms | 0 |
| 500 | ab18919 | 20,000 | 10 min | as on 1,000 | 95 ms / 174 ms / 14.8 s | 0 |

The first run cost 289 kB an edit, which led to [sending less](chatter.md). The 1,000 ran `workloads/many-machines.json`,
once, on one-core machines. It delivered all 15,574 edits that it could judge; the destroyed machines' devices left no
record. Records took 32 MB. An edit still cost 446 kB, floods and the outage included.

## The 71 violations

All were `no_false_alarm`: a device said that it had heard a peer that the fault list called cut off. The command to
partition took 17 s and the one to heal 20 s, and the list has one time for each. We judged the same records three ways:

| Partition listed as | Violations | From a path's return until current |
|---|---|---|
| 345.5 to 426.2 s, the widest; written before we saw any result | 71 | 28 samples, at most 2.4 s |
| 362.9 to 426.2 s | 53 | the same |
| 362.9 to 406 s, when it certainly held | 0 | 193 samples, at most 20.1 s |

That reading came after the result, so a second model, which had written neither the product nor the lab, went through
the records one claim at a time, without the fault list.

**Verdict: all 71 claims were true.** A claim as of some moment means that the peer echoed a statement made then. For
each, the peer's own record, on another machine, shows a statement from the claimant after that moment. The claimant's
shows one from the peer after that, and before the claim. No clock tolerance was needed.

| Claims | As of | What passed |
|---|---|---|
| 19 | 346.8 to 359.3 s | both messages, before the cut reached that pair |
| 49 | 417.8 to 423.8 s | both messages, after it had healed |
| 3 | 371.9, 382.3 and 383.5 s | the peer first heard the claimant at 418.5 to 419.4 s, and answered; the claims came later, and understate the contact |

The 53 of the second list are the last 52 of these and one more, equally true: only a pair's first violation is counted.
Exchanges reach the record through the product's hook, so we looked for evidence that does not rest on its word:

- Revisions, whose hashes nobody could guess, crossed the partition though written as late as 359.3 s. No later one
  crossed before 418.3 s, and then many did.
- The lab's own socket layer shows no device gaining a connection across it from 365 s until 417.7 s.
- No cut-off device took in a statement from outside between 359.7 and 417.7 s. Outside devices did take in 57 of theirs. None
  brought a revision from after the cut, and we take them for earlier deposits in mailboxes.

The same test on all 1,090,178 claims whose peer left a record found a direct exchange each way for all but 360. For 351 of those, other devices
could have carried the word. The last 9 are in one vault, which had a device on a destroyed machine, and cannot be settled.

The review did correct the catch-up figures. Traffic resumed on all ten cut-off device machines between 417.7 and 418.6 s, so the
20 s was the command's time and not the healing's. The 2.4 s above drops most samples and flatters, and the 20.1 s includes
about 12 s of partition. From 417.7 s, which is read off the records, 228 samples have a median of 1.5 s and a maximum of 8.4 s.

## Windows in the fault list

A single time is wrong whichever one is chosen: the widest span blames true claims, and the narrowest demands deliveries
through a cut. So `began` and `ended` now take a window each. With the commands' own times, 345.5 to 362.9 s and 406 to
426.2 s, the run has no violation, and catching up took at most 20.1 s from the earliest end or 2.4 s from the latest.

The review also found that only the peer's side was tested, so a cut-off device could have claimed to hear the outside.
With both sides tested, the first list gives 188 violations, and the windows still none.

Windows are lenient inside themselves. We considered probes between machines to narrow them, and did not build them:
a partition arrives pair by pair, so a probe to one machine says nothing certain of the others. Instead each device's
sockets record their long silences, which refute a claim whatever the list says. The 1,000-machine records predate that.

## The slowest deliveries

Four took over 3 s, in two vaults. Each vault had drawn all three lying mailboxes as its own while every relay was down.
One edit arrived only when the relays returned, after 184 s. The other took 111 s. No promise was broken, since there was no honest
path in use, but honest mailboxes further down the ranks could have carried both. Devices do not widen to them
when their own mailboxes answer and a peer is merely silent. That is open.

Mailboxes carried all other edits through the outage at the same median, which is why few devices had anything to
catch up on. Relay connections were back above their earlier number within 4 s.

## Again on 500 machines

After [checkpoints](branches-under-checkpoints.md) and [storms](storms.md) were reworked, the same workload ran once more. 500
one-core machines were the most that we could afford: 150 for the servers, and 350 with 57 devices each. The fault list was
written, with windows from the commands' times, before the records were fetched.

It had no violation, and delivered all 15,506 edits that it could judge. Records took 38 MB, and an edit 353 kB.

| | |
|---|---|
| Edit to peer, p99 | 174 ms. The target is twice the round trip plus 100 ms: 180 ms for the nearest pairs |
| The slowest delivery | 14.8 s, begun as a mailbox's machine was paused; not traced further. No other 2 s had one over 2.5 s |
| From a path's return until current | 362 samples from the earliest that it can have returned: p99 6.4 s, at most 8.3 s |
| Relay connections after the outage | 96% of their earlier number within 4 s |

The median was 16 ms higher than on 1,000 machines. Sites were laid out anew and each machine carried 2.4 times the devices, so we cannot
say whether the product is to blame. The 184 s wait did not recur, though nothing was done about it. Two later commits
changed only how a device paces its dials when it, or a server, is slow after an outage of all servers.

## No run on the code of 6ceec6f

We tried twice to repeat the full test, on 120 and then 72 one-core machines, which was what the allowance had left. Neither set of machines
could be started, and the two attempts used up the allowance. So the changes since ab18919 have met no real round trips, and the store's
two crash windows (3973e98) have met no real power cut. One share of 120, alone on one core, seeded 1.1 GB in under 80 s and held 440 MiB.
