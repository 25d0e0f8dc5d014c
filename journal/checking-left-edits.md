# A random check that a left edit is never lost

**The problem.** Once `sync` has said that an edit is left until some date, no member's `sync` may succeed without it, and nothing may lose it. Model testers broke that in about twenty scripts on 0.8.0, and it had been mended story by story for three releases.
No random run could see it. No generator asked what `sync` would say, and 17 commands of the simulator were drawn by none. All three checkers excused an edit whose author was lost, restored or removed.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| A study's check over turns: ten mishaps, its own model of the exit code | 80 of 1,000 seeds lose an edit on 0.8.0 (the study's figure). No suppliers, attachments, editions, own servers, locks or thieves | Taken as the frame |
| A study's ledger over pairs of events | 8 of 45 pairs lose one (the study's figure). It excused an edit that had reached a device which was lost too, and found nothing about editions or offers | Its pairs and its editions were taken |
| Model the exit code in the lab | | No. A fix to the verdict would not reach the check. `rounds.Judge` and `core/guards.go` are called by both |
| Simulate a second vault for a new paper key | The model has one genesis throughout | No. `move` runs the guard, and what the device has then counts as kept. So a follower's own path is not checked |
| Fail at once on a limit | It ended 1.5% of the runs early, and could hide a loss behind it | No. Such a failure has its own name, and waits for the script's end |

The owner's remedies are read from the words of each doubt. So a new doubt needs no code in the lab, and one whose remedy does not work is a failure.

## What it finds on 0.8.0

The product code is that of 4a2f7737, with the verdict and the guards moved. The generator is that of 72bdc8b6. Seeds 1 to 1,500 of `--left` had 223 failures, of which 112 were shrunk.
A model matched those to the testers' scripts by reading. **This is not blind:** the events were written, and once sharpened, with those scripts at hand.

| | The testers' kind | Seed | The shrunk story |
|--:|---|--:|---|
| 1 | A lost phone's edit is dropped beside a supplier | 1272 | A saves 48 kB and removes C. B syncs and leaves an edit. D removes B |
| 2 | It is dropped after another device had new keys | 1315 | Backup of D. C renews. B leaves an edit. Recovery |
| 3 | A recovery never reads a device that the backup's writer paired | 1301 | Backup of B, which pairs N. N leaves an edit. Recovery |
| 4 | A recovery cannot open the writer's own edit | 396 | Backup of B. A removes C. B leaves an edit. Recovery |
| 5 | A recovery cannot open an edit after any removal | 42 | Backup of B, which removes A. C leaves an edit. Recovery |
| 6 | A short sync does not finish a lost device's slot | 262 | A leaves 72 kB. Recovery, and a sync of 5 s succeeds |
| 7 | An attachment is given up on a tight disk | 815 | No room. N leaves a file. A removes N |
| 8 | A new machine removes its original | 236 | B is copied, and leaves an edit. The copy renews, and removes B |
| 9 | A remover counts emptied mailboxes as read | 305 | B leaves an edit. All mailboxes are emptied but one, which is down. N removes B |
| 10 | The edit waits unseen on a locked remover | 1254 | A leaves an edit. B removes A, and syncs locked. C syncs |
| 11 | An ended offer is not counted | 1334 | Away from its server, B sets a list, ends its offer and leaves an edit. C syncs |
| 12 | Removing the device that offered the servers | 643 | B offers a server, and leaves an edit. C removes B |
| 13 | A recovery in a vault with only own servers | 99 | Backup of A. B leaves an edit on its own server. Recovery |
| 14 | A remover does not read the anchors | 932 | B reaches only the anchors, and leaves an edit. C removes B |
| 15 | A recovery reads only the backup's list | 16 | Backup of C. A sets a list, and leaves an edit. Recovery |
| 16 | Only the signer of a removal reads | 271 | C leaves an edit. B removes C, and tells A nearby. A syncs |
| 17 | A newcomer cannot open a lost device's edit | 380 | A leaves an edit. B pairs N with no server in reach. N removes A |
| 18 | A move to a new paper key leaves an unread slot | 431 | B leaves an edit beside a supplier. D recovers alone, and syncs to move |

Three more showed only with `--events` narrowed to the events concerned, in 150 to 400 seeds: a restored device's `sync` succeeds without its own edit; a recovery reads only the backup's edition; a restored disk is copied and the copy renewed.
Not found: `servers set` forgetting a peer's edition, in 150 narrowed seeds, and a restored device that sets new servers. Out of its reach: another author's edit that a slot only passes on, a wrong date, and a guard that never lets go.

**Wrong guesses.** The first generator failed 123 of 1,000 seeds, but three kinds made up most of those, and no supplier, anchor or ended offer was among them. It needed a device in a drawer, a peer that answers during an outage, and anchors that are none of a vault's six.
Its `visit` ended the process in a deferred call, which ran after a failed check too, and reported `monotonic` in place of that.

## CI

A list of failing seeds would go stale with each fix, and a list of passing ones might flip by chance. So how much a seed's keys and latencies matter was measured, by running one script under several seeds.

| Scripts | Seeds each | Fail always | Fail sometimes |
|---|--:|--:|--:|
| 400 of the first generator, on 0.8.0 | 3 | 49 | 0 |
| The first 100 of today's, after the fixes | 6 | 1, at a limit | 0 |

The story decides, as a rule. It does not always: two of nine shrunk scripts failed in only 3 and 8 seeds of 20. So CI runs the first 100 stories of the whole generator, and lets only the two limits pass.
Open kinds are shrunk scripts in `lab/sim/known`. If a change to the generator brings one into those 100, fix it, or add its script there and leave that story out by its seed.

## The other two checkers

`lab/promises` now requires a removed or restored device's edit if a `sync` had called it left, in mailboxes that stayed honest and whole. A run of seed 1 held all its checks.
The lab's devices run no `sync`, so `lab/checker` takes 30 s with each mailbox for that word, while a survivor lacks the edit. Its first form also blamed an edit that all had confirmed before two disks went, in a run of 162 devices.

## Fresh seeds

Seeds 10,001 to 11,000, once with `--left-at-end` and once with `--left`. A run counts under its first failure. The later commit has the sweep and the list of sites.

| Runs of 1,000 | 0.8.0 | cc449c92 |
|---|--:|--:|
| `--left-at-end`: an edit is lost | 106 | 3 |
| of those, with no doubt | 97 | 1 |
| `--left-at-end`: one is lost only after delivery | 10 | 15 |
| `--left`: a `sync` succeeds without one | 116 | 1 |
| `--left`: it does so only after delivery | 5 | 7 |
| Another check fails | 2 | 2 |

Losses after delivery seem to grow because a graver failure no longer comes first; that is a guess. Their rule was narrowed after the run on 0.8.0, and only the seeds of that kind were run again there.
They count as a limit, but not all are: in some, a peer had confirmed the edit without its attachment, or the reader was recovered from an older backup while a device with the edit still existed.

| Seed at cc449c92 | Check | Story |
|--:|---|---|
| 10017 | `left-doubted` | A device is put back to before a removal that only a lost device had |
| 10236 | `left-lost` | Backup of C. A removes B, leaves an edit, removes the stolen C, syncs and is lost. Recovery from that backup |
| 10689 | `left-doubted` | C leaves an edit, removes all its peers and syncs. Its disk is then put back. With no peer, it has presumably emptied its slot |
| 10160 | `left-missed` | `stale-peers-excuse-unread-mailboxes.txt` |
| 10138 | `size` | 64 kB of state after two editions, a recovery and a pairing again. Its shrunk script passes on 0.8.0 |
| 10616 | `false-alarm` | `past-cut` after two crossing recoveries from one backup. By reading, the alarm is true and the model lacks its cause |

10160 and 10138 have [since been mended](bugs/sites-that-a-sync-forgot.md). The others are in [their own entry](bugs/seeds-of-the-left-edit-check-that-still-fail.md). Outside those seeds, seed 3153 failed `hand-over` at 87778f4f, as seed 10369 does on 0.8.0. Neither is traced.

## On the real programs

A harness crosses 8 ways of losing an edit's author with 19 next steps, while the mailboxes are away. At 328f477d, 1 of its 152 pairs [lost the edit](bugs/a-sweep-leaves-its-own-slot-half-read.md). At 796b1248, with that mended, none did.
Another follows every value through 60 turns of random events. In 12 runs before and 5 after, it lost none. It reported one purged value as back, which was its own mistake: the value was in another record, in the trash, at the purged one's path.

## What the check itself had missed

It took a promise for void if the edit lay only beside the anchors, so no large backlog in a pool was ever looked for. That showed when a scenario written to fail passed.
No story used a device after its removal. The event `still-in-use` does: with `old-backup` and `relist`, 12 of 60 seeds failed before the fixes. Neither event is drawn by default, so that other seeds keep their stories.
The excuse `-after-delivery` is gone. [The latest figures](bugs/seeds-of-the-left-edit-check-that-still-fail.md) are without it.
