# Exact cuts

The rule is in [the protocol](../docs/spec/membership.md). The code is `membership/bounds.go`, `history/cut.go`, `format/cut.go`, and `replica/vouch.go` and `cutproof.go`.

## The problem

An edit that crosses its author's removal may be the owner's last or a thief's first. A device used to vouch for such an edit, by a keep, if it had stored it before the time in the removal.
That compared two clocks, one of which a thief may set. Each correction brought the next fault: [a fast remover](bugs/S1-a-fast-remover-applies-a-thiefs-edits.md), [a slow one](bugs/W5-slow-remover-holds-a-synced-edit.md),
[an allowance for the slow one that let a thief in](bugs/S1-a-measured-clock-applies-a-thiefs-edits.md), and [a removal that he postdates](bugs/S1-a-postdated-removal-waits-for-an-unlock.md).
An earlier review by a model gave the mechanism 744 lines, nine fixed bugs and four open ones, all four of which answered wrongly or helped a thief.

The manual called the fast remover a limit that no design removes. It only followed from having such keeps.

## The rule

A cut is what its signer had. A keep adds to it only what cannot be judged again: an [agreed checkpoint](erasing-by-agreement.md), or what a recovery was showing.

| Option | Result |
|---|---|
| Measure clocks better | Two histories give the same bytes, and the edit is the owner's in one and a thief's in the other. Any rule that applies one applies both |
| Exact cuts alone | Worse. In an earlier trial by a model, the seeds in which a device had erased to a spoilt checkpoint rose from 233 to 289 of 1,900, and those that gave up edits from 333 to 358 |
| **Exact cuts, after erasing by agreement** | None of either in that trial. In 92 of 1,000 seeds with thieves it held a password of the thief's that the clock had kept |

The price is that a synced edit which the remover had not received is held, with a warning: in 69 of 1,200 seeds without thieves, in that trial. Those figures were not measured again.

**The marks.** A new removal says that it is exact, and only a keep that says so too extends it. Otherwise one device that has not been upgraded would go on keeping by its clock, for all.
Stored keeps count as before for the unmarked removals that they answer, so no vault changes by being upgraded. A thief can still sign an unmarked removal, but no upgraded device answers it with a keep.
The real programs of 22f47cc and 49c67af read a marked removal with links, by mailbox, and obey it. Each kept a missed edit by its clock; once that device was upgraded, both it and the remover held the edit and warned.

## Proving a cut

A cut names tips by hash. Keeps had also served a device that lacked the tip: it vouched for what it had. Without them it can prove nothing, and would hold all of the target's edits since the last agreed checkpoint.

| Option | Result |
|---|---|
| No proof | `cut-proved-without-its-tip` and `old-password-ahead-of-a-cut` fail 20 seeds of 20. In 400 default seeds, devices kept 533 edits under agreed checkpoints, and showed 23 provisionally |
| 1,024 links upwards from the lowest tip that a peer has stated | The review's proposal, not built. One device in a drawer uses them all up, and they then end at no tip |
| Links from the tip down, as far as every peer has stated | Built first, and [kept as a patch](../lab/trials/links-to-the-stated-tips.patch). Both scenarios pass, and those counts fall to 133 and 8. A removal stays at 359 bytes if all are in step. **Wrong:** a disk that was put back, or a device that the remover had not heard of, gets no proof. Two scenarios failed 20 and 7 seeds of 20 |
| **1,024 links from the tip down, always, and each peer's stated tip** | All four pass 20 of 20. A device that is 5,000 edits behind proves what it has by its stated tip |

| Links | 10 | 200 | 1,024 |
|---|---|---|---|
| The removal, bytes | 636 | 4,629 | 21,935 |
| To parse it, on a busy machine | 16 µs | 0.5 ms | 1.0 ms |

That is kept for ever, once for each removal or renewal of a busy device. Removals ride in every letter, in 32 KiB, and a removal that did not fit would wait behind the backlog.
So links get only the room that is left: the second of two such removals that a sleeper lacks has about a hundred, and a third has only the stated tips.
In a simulated vault of 30 devices with no relay, a sleeper had a removal of 22 kB from its first mailbox read.

I first meant to put the stated tips among the cut's own, which older programs would have understood. But statements leave out a removed device's row if its tips equal the cut's, so they have a field of their own.

[Provisional edits](../docs/spec/membership.md#provisional-edits) stay, for a device that the proof does not reach. Where it does reach, it also shows a thief's branch to be one at once.

## Why `devices remove` does not sync first

The review had it sync first, to shrink the price: on the real programs, a password that the remover had missed was then applied and not held. That was tried before this work, and helped the thief.
His waiting edit applied, the machine that he had paired stayed paired, and he could remove the remover before it signed. A sync cannot fetch the owner's last edit without fetching his.

So the command signs, then syncs, and lists what is held or suspended. A terminal offers each, with no as the default. The owner gets the same edits for one more answer, and sees them first.

`renew` is the other way round. It removes the folder's own keys, and after a restore the edits that it lacks are nearly always the owner's. It syncs first, and names what came, since [a thief with a copy](bugs/W-renewal-of-an-unnoticed-restore-suspends-others.md)
gains by that as above. `--no-sync` is for an owner who suspects one. With `--keep-old` it does not sync: nothing is removed, and a round under shared keys would raise alarms.

### Recoveries

A recovery removes the folder's own keys too, and [on a disk that was put back it held the folder's own edits](bugs/W-a-recovery-holds-its-own-synced-edits.md). These options were reasoned, and only the last was built.

| Sync first | A thief gains | The owner |
|---|---|---|
| Never, but offer what is held afterwards | nothing | sees old passwords on every device until he accepts, and a script accepts nothing |
| Always | all that he gains before `devices remove`, and against the paper key | loses nothing |
| Only for what this folder's keys have signed | the same as below | still lacks the other devices' edits that those build on, and it needs a new kind of round |
| **If the recovery removes nobody else** | with a copy of this folder, what he gains by `renew`. With another device, nothing: it stays on the list, so its edits apply in any case | passes `--no-sync` if he suspects a copy |

So `--keep`, a plain recovery and one from a backup still sign first. The paper key is checked before the round, and the list is drawn up and shown after it, so it leaves out a device whose removal the disk had forgotten.
The price: a folder that learns from a mailbox that it was put back must now reach a peer, remove its peers or recover without them. The library syncs only if given `SyncFor`, since `Recover` has always been offline.

## What went, and what stayed

The leads of fast clocks, the repeats of postdated removals, keeps of keeps, and the arrival times of version 1 are gone. A base still remembers when its edits arrived, which dates them for `undo --since`.
The readers of stored keeps and repeats stay. The code that went is in the commit "Make a removal's cut exact".

A store that an earlier release erased on its timeout can still meet a cut below its checkpoint. That release would have kept those edits; they are now salvaged and held.

## What is left

- A stolen device that is still paired can sign a false keep, as before. Every device announces it.
- A device that is beyond the links, and has not stated its tip to the remover, holds the target's edits since its last agreed checkpoint if no device has the cut's tip.
- Version 1 has no links, so its tips are proved as before, by seals and summaries.
