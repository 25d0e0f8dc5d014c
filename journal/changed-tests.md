# A second check of changed tests

**Decision.** A test that is itself wrong may be replaced only by one as strict, and a model that did not make the change checks it.
This file is the record of those checks.

When a fault test fails, the system gets fixed. A test that is itself wrong may be replaced only by one as strict, and
someone else must check that. This is that check, by a model that wrote none of the changes. It read the history of the
tests, their data, the simulator, the checker, the outside check, the fleet's observers and the workloads, up to 7f426f5.
No file under `workloads/` changed after its first commit.

## Looser, and tightened again

| Test | Change | Now |
|---|---|---|
| `TestIdleHour` | 62 pings (12.6 kB), then 14 kB (dadbb75), then 17 kB and Linux only (69be092) | 16.2 kB; 100 runs gave at most 15,976 bytes. 14 kB cannot come back, because the slower probe broke the 30 s promise. Beacons are not counted, and other systems miss the 20 kB budget, as `networks.md` says |
| outside check, restored device | `equivocation` on the first exchange became `diverged` | The peer must again raise `equivocation` and show the new edit at its first exchange: 12 of 12 vaults did. The restored device did in 0 of 12, since its peer is offline and has deposited nothing for it. It must still flag the fork at once |
| `full_disk.txt` | as first committed, only saves of 100 kB and more had to fail | Small saves, which go to the tail, now fill the disk too. Each must be refused or outlive a kill |
| `TestQueueKeepsOrderBoundsAndCount` | 100 random cases became 10 seeds (43491de) | 100 seeds |
| `doubtful-rows.txtar` | its only date with dashes and a space became one with slashes (f3aca52) | both |

## Looser in the simulator, without need

The strict forms are back. They passed at b7124ba, with seeds 1 to 5,000.

| Check | Change | Strict form |
|---|---|---|
| idle budget | 60 messages an hour became 200 (76e9453) | 60 |
| `kills.txt` | lost its second writer and its checkpoints (86ffb18): 588 crashes and no checkpoint, against 998 and 54. It does check 1,800 edits, against 4 | both files |
| `trap07-sponsor-dies.txt` | the newcomer is stopped for the nine days (86ffb18) | it runs through them |
| `reissued` | any later unscripted edit excused a forked author's edit from `synced` (915669c) | only an edit that names it as carried |

## Looser, and left so

| Check | Change | Verdict |
|---|---|---|
| simulator, `lost-edit` | skips an edit whose key no survivor was granted (76e9453) | Sound: nobody but the paper key could read it. Used 5 times beside 176,217 intact edits |
| simulator, `converge` | a removed device need not know of it until it next speaks, and then has 30 s (fbaa564) | Sound: the promise is about paired devices, whose 30 s are unchanged |
| simulator, `lost-edit` | skips a forked author's edit if a deletion descends from it (b95b68c) | **Not as strict.** The deleting device may never have shown that edit, so this is a limit of the product, not a fault of the check. Seeds 1 to 5,000 do not need it, and the case behind it was not reproduced here |
| fleet | large one-machine runs may skip devices' fsync (85a60d3) | The report says so. Such a run shows nothing about power loss or the time to flush |

## As strict, or stricter

| Change | Why |
|---|---|
| `TestMailboxCannotFrameADeviceAsRestored` spends a whole lease | fails with its fix taken out |
| `TestLockedThiefsStatementIsNotPassedOn`, rewritten | fails with the limits on gossip taken out. It would not notice a higher `MaxStatement`, which alone does not bring the harm back |
| `TestReplayedRequestCostsLittle` | its minute's wait is gone again (97a7368) |
| `TestPurgeErasesAllButAConcurrentEdit`, as first committed | the history keeps a mark of the deletion, but every purged value and chunk must be gone from the snapshot |
| `records.txt`, as first committed | exact bytes and exit codes throughout. Its earlier form is not in the history |
| checker: two forks in a row need two flags (d5cebb1) | stricter |
| checker: a seeded revision is not "never stored" (6ac987b) | only for revisions with no recorded author that the device's first frontier covered |
| simulator: `local-only` and `restored` at `settle`, 30,000 events, `settle r1`, a control among the planted bugs | new or stricter |
| simulator: a lost flush, and locking a sleeping device | faults of its driver |
| outside check: clones may raise `restored` and `equivocation`; crossed purges without daemons; four cloned vaults | a real cause; the script that failed every time; more tries |
| fleet: a newcomer still joining at the end, repeated findings, a longer warm-up | judged by its contents; more is recorded; the warm-up only covers seeding |
| `TestIdleTraffic` (120 s to 30 s), `killed.txt`, `TestDamagedStoreNeverGivesAWrongAnswer`, the importer's depth limit | stricter |
| pinned format bytes, exit code 3 for a wrong paper key, a warning's wording, renamed calls | follow deliberate changes, and are as exact |

## The simulator's excuses, checked again

Another model, which wrote none of the changes, reviewed these at 4329743 by reading and with scripts of 20 seeds each.
It saw no value lost, but two excuses could hide a loss. It changed no check; the next section does.

| Excuse | Verdict |
|---|---|
| A held value that is overridden (0d8585f) | **Not as strict**, though the first review said so. Any `set` of the field or `delete` of the record ends the check of its held values. Yet after a `set` on a shown record, a `set` on a wholly held one, and a `delete`, the product still held the value in every run. A bug that dropped it would pass. No script here showed the old check to be wrong. Excuse only a held write that the new one descends from, as `records.md` has it |
| `deletedAfter` (b95b68c) | **Not as strict**, as above. It never looks in the trash, and a purge counts as a deletion, so a value that the deleter never saw could be gone for good. `security.md` lists no such limit. Not reproduced: in four scripts a peer deleted or purged a record before it showed a restored device's edit, and the edit survived. Require the value in the trash, and excuse no purge |
| A key that no survivor was granted (76e9453) | The old check was wrong: nobody left can read the edit. But the excuse trusts the product's own grants, so it would also cover a grant that was wrongly left out. By reading only |
| A removed device's 30 s (fbaa564) | The old check was wrong: no server can be made to tell a silent device. Pairs that count each other as paired keep their 30 s. The simulator prompts the removed device, so nothing bounds how long an idle one stays unaware. By reading only |

## The excuses, made strict

Done in 65281ec and 27fcc6f by a model that wrote none of the old forms. The last section checks the new ones.

| Excuse | Now | Planted bug, and seeds of 100 that catch it |
|---|---|---|
| A held value that is overridden | only if the new change names the held one as a parent, read from the body's bytes | a held value is dropped once its field has another: 9 |
| `deletedAfter` | every deleted value must be in the trash. A purge excuses only what its author showed, held or had in the trash | a deletion skips the trash: 10 |
| A key that no survivor was granted | a new check, `granted`, requires each grant at the step where the protocol does. The excuse also needs that no survivor was paired in the author's view | the paper key gets no grant: 100 |
| A replaced value (no review had listed it) | only if the replacing write reached a survivor. Before, a write that died with its device excused the value under it | none |
| A branched chain | since a base became an exact set, excused in `monotonic`, `synced` and `lost-edit` only where a script shortens the trails | none |

The first attempt excused no held value at all, and 14 of 5,000 seeds failed. The six that were shrunk had one cause, and
all 14 pass with the rule above. A `set` that has to give a record its path or date names the held change that had them,
and so also replaces that change's value for the same field. `records.md` allows this, so the check was wrong. It does
mean that whether a `set` erases a held value depends on something that the owner cannot see.

Seeds 1 to 5,000 then passed at 65281ec, and again with the last row, on the core of 934cab2: 177,879 edits intact, 4,682
in the trash, and no use of the key excuse. With `--trail 8`, 4 of 2,000 fail: one lost edit and three lasting disagreements.

Lying members needed new excuses, which `docs/develop/simulator.md` lists. None applies to a script without `betray`. Two were added
after failures. A revision that is stored and erased for a false checkpoint in one transaction was never on disk, so no backup
need hold it. An edit under such a checkpoint counts as synced once a peer has stored the copy that writes it again.

## What reading the late product changes found

Each has a test in `internal/core` that failed first.

| Effect | Cause | Test |
|---|---|---|
| An attachment on one device alone showed as synced, in three ways | a later gap hid the one under the floor; a peer that had not erased yet was not asked for its gap; any chunk lost here excused every peer | `status_test.go`, `attachments_test.go` |
| A removed device's held edits applied, and a recovery kept them | a suspended device went by the roster from before its sponsors' oldest removal | `standing_test.go` |
| A restart erased history for a refuted checkpoint | opening forgot the refutation, and a locked device cannot check | `standing_test.go` |
| A locked thief could make every later checkpoint too large to write | a checkpoint listed every tip of its keeps | `keeps_test.go` |
| A locked device vouched for a count of conflicts | adopting a checkpoint did not mark it uncounted | `status_test.go` |

The simulator had passed thousands of seeds with these in place.

## Changes since the first release

A model that wrote none of them read the changes to tests, checks and scenarios from 72bdadd to aec83f5. Nothing under
`workloads/` or `lab/promises` changed. Of the wholly new Go tests it read most, and ran only the simulator's and the full disk's.

| Change | Verdict |
|---|---|
| Strict `lost-edit`, `granted`, and branches excused only with `trail` (65281ec, 27fcc6f) | Stricter in every case than the release's |
| A traitor's revision that was stored and erased in one transaction needs no backup | Sound: it was never on disk, so that device never signed for it |
| An edit under a false checkpoint is synced once a peer has its copy | Sound: the copy must name it |
| Any `restored` alarm, once any false checkpoint was believed | **Looser than needed.** Now only about a device for which that checkpoint invents a revision |
| `disputed` had no cause to check (a5d45b2) | **Unchecked.** With a cause it fails at once: see below |
| `false-checkpoint-refuted.txt` lost `erased no` (0075678) | The line was wrong, since devices now erase to their own correction. But its replacement said nothing of the locked device, or of a lie believed and later corrected. The new fact `fooled` does |
| `false-trails.txt` got `try purge` (9bf4fe9) | **Not as strict:** 12 of 30 seeds purged nothing. It now waits for the record. Both trail scenarios also passed with the check of trails taken out; `false-trails-split.txt` now requires `fooled no` |
| `junk-checkpoint.txt` | The liar's honest core could correct it. It is now stopped, and the victim must have been fooled and must write again |
| `restored-far-before-checkpoint.txt` got `trail=256` (4b571f0) | As strict: that was the release's length. `restored-within-trail.txt` adds the default, with no excuse. No script outruns a trail of full length |
| `regress-old-receipt.txt` | **Does not guard its bug:** it passes on the core before its fix, in 30 of 30 seeds. The shrunk original is now beside it, and fails there with seed 15620 but not with 1 to 20. Two tests in the core have since replaced it |
| The other two `regress-` scenarios | Each fails on a core from before its fix |
| Planted bugs | Three pointed at text that had moved, so `-plant` could not pass. Repaired, with two more. All 25 are caught |
| `full_disk.txt` fills the disk again before its backup (38c567d) | As strict: the failed attachment now frees space, and the backup must still fail and leave no file |
| checker: `TestBytes` became `TestBytesOfWholePeriods` (f19d1b0) | The same story and numbers, on renamed fields. But `catch_up_bytes_over_missing` and `bytes_per_empty_wake` kept their names and changed meaning. They now use undisturbed returns only, and the first subtracts an empty wake, so neither compares with the release's |
| checker: a claim to be current needs a peer that was possibly online, not certainly (f19d1b0) | Looser only while an outside fault's timing is unknown, and within one side of a partition. Three new tests of the claim are stricter. By reading |
| `TestTLSIsSmallAndPinned` (1,000 bytes to 850), the report's test | Stricter |
| The helpers of the history and records tests, and the daemon's rest | Follow deliberate changes. `history.Base` has no test of its own beyond its tips |

### Changed by that model

The last section checks these.

| Test | Why it was wrong | Now |
|---|---|---|
| `stale-mailbox-all-lying.txt` | A liar fixes its view at its first check-in, so the spare mailbox could show the edit, and the alarm was true. 36 of 100 seeds failed | Every liar has its view before the edit. The victim must also still lack the edit when it warns. 300 of 300 pass |
| `puppet-approval.txt` | `settle` does not wait for a suspended device. 7 of 1,500 seeds failed; in the one traced, the news came 7 ms later | It has 500 ms more, and must hold after a second `settle`. A second script, in which the target believes the approval first, has no extra time |
| `vault` | It could return while a device was still joining: 3 of 1,500 seeds | It waits for that, for at most 30 s |
| `lost-edit`, a second false checkpoint in a day | The library keeps only a day's first backup, and an unlocked thief can purge anyway | Excused only if the backup that the core asked for, and that rule skipped, would have had the value. This concedes a real loss |
| `lost-edit`, seed 75105 | A held value was lifted into a deleted record's trash, as `records.md` has it | Excused only if it was held at the deletion, the record was built on its change, and it is in the trash |
| `synced`, seeds 1561 and 2844 with `--trail 6` | An orphan that is already overwritten or purged is not written again | Excused only once a peer has the edit that replaces it |
| `synced`, seed 1355 with `--traitor checkpoints` | The model counted an edit that a lie had erased as held again, under a later checkpoint | It does not |

Seed 2607 with `--trail 6` brings back a purged value. That is the product's choice beyond a trail, and the check still fails it.

### What reading the checkpoint code found

Each became a script in `lab/sim/scenarios`. All were fixed in 907ea27 and 645653b. `go test` runs seed 1 only, so it may
not notice the return of those that failed on few seeds.

| Effect | Cause | Script, and seeds that failed |
|---|---|---|
| A local-only edit is lost, with no thief | After a renewal, an acknowledgement of the new identity counts for the old one's edits, which peers hold by number alone | `renewed-clone-loses-edit`, 30 of 30; also `short-trail-lost-edit` |
| The vault stays unreadable after the thief's removal | A snapshot that claims a later version is never given up | `newer-checkpoint`, 30 of 30 |
| One head and different records after the removal | The thief's own correction, whose snapshot never comes, stands in for the honest one | `correction-never-comes`, 18 of 30 |
| `disputed` names an honest device, or the device itself | A correction holds the liar's values, and a plain checkpoint beside or after it does not | `honest-device-disputed`, 7 of 300; `disputes-own-checkpoint` |
| `disputed` with no liar | A removal turns an applied edit into a held one, under a checkpoint that a peer rests on | `removal-disputes-checkpoint`, 37 of 100 |

A thief that calls its checkpoint a correction is believed even by unlocked devices that hold all the history, with no
alarm. That is within what `security.md` concedes. Invented trails in such a correction did no lasting harm in 200 seeds,
and no run showed an endless round of corrections.

## A third check

A model that wrote none of them read that model's changes, and the changes to tests from aec83f5 to 98c3b52.

| Change | Verdict |
|---|---|
| `stale-mailbox-all-lying.txt`; `restored` only about a device that a lie outran; the test of opening in place | Stricter |
| `puppet-approval.txt`, `vault` | The old forms raced. Both now wait longer, but no promise is timed by those waits |
| `lost-edit`, seed 75105; `synced` with `--trail 6` | Sound: the value must be in the trash, or its replacement on a peer |
| `synced`, seed 1355 | Sound, and only under `betray`. `lost-edit` still looks for that edit |
| A second false checkpoint in a day | **Looser**, as it says, and `security.md` concedes the loss |

### Changed by the third model

The next section checks these. After them, 19,877 seeds with `--traitor checkpoints` passed, until the run's time was up.

| Test | Why it was wrong | Now |
|---|---|---|
| `lost-edit`, seeds 26608, 76641 and 93134 | It read records that had arrived as `settle` ended, but compared them with disks not yet flushed | It flushes first, as the library does. The first script, shrunk, failed 9 of 1,500 seeds, and now none. The other two were not rerun on the core that showed them |
| `lost-edit`, traitor seed 2401 | The edit was in a backup that rested on an earlier lie, and the check left the liar paired when it opened that | It tries again with the others removed. No excuse was needed |
| `revived`, traitor seeds 3329, 4086 and 7146 | A planted password is a concurrent edit, and so undoes a deletion | Excused only if the record shows that password, and the deletion does not descend from a believed lie |
| `false-alarm`, traitor seed 18136 | It was right: false trails can raise `restored` after their author's removal | **Looser.** Excused only about a device whose trail a believed lie invents. `security.md` now concedes it |
| `regress-old-receipt.txt` | It passed without its fix | Two tests in `internal/core/receipts_test.go`. Each fails with its half of the fix taken out: 551 check-ins in a minute against at most 3, and a deposit read twice |

All 26 planted bugs are caught, one of them new: a nod's proof unchecked. The control passes. One had pointed at moved
text, and was repaired and run later; the others ran at a9c781c, in two parts because the first reached its time limit.

## A fourth check

A model that wrote none of them read the third model's changes, and ran the simulator with each new excuse taken out or narrowed.

| Change | Verdict |
|---|---|
| `lost-edit` flushes first | As strict. The library's reads do flush first, and the disks that are compared can only hold more |
| `lost-edit` opens a backup again with the others removed | Sound: the value must still be found, by a recovery that the owner can run. Seed 2401 was not rerun without it |
| `revived` excuses a planted password | Needed: seeds 3329, 4086 and 7146 fail without it. **Wider than needed:** any believed lie that the deletion did not see will do, even one that planted nothing |
| `false-alarm` excuses invented trails | **Looser**, and wider than it reads: that lie invents every author's trail, so it excuses every device that has written |
| Two tests for `regress-old-receipt.txt` | Stricter. Each fails again with its half of the fix taken out |

Both excuses can be narrowed: the lie must be the one that planted, and the device that raises `restored` must itself have rested on
a lie. Those forms passed the four seeds above and traitor seeds 1 to 10,000. Asking the same of a device that an
invented *parent* outruns failed 93 of those seeds, since a fooled peer passes that lie on.

The old, strict `false-alarm` is possible only with a change to the product. In seed 18136 one lie erases a device's revisions, and a
second disowns them, so a peer's true tip looks foreign. In a trial, a device that rests on an unpaired author's checkpoint ignored
unknown tips at or below its floor. With no excuse for trails, that passed seed 18136, traitor seeds 1 to 5,000 and plain seeds 1 to 1,000.
It was not kept: such a device would notice a real restore in that range only by its counters, and a false alarm is the safer error.

### Tests changed from b13173b to 2733bbc

| Change | Verdict |
|---|---|
| Root package, core, format, store, server, daemon, records, importer, fleet; new scenarios | Only additions, and one test moved |
| outside check: `contested` has a cause | Sound: before, no script crossed removals. It needs both removals, and has a doctored record |
| outside check: `checkConverge` became `inTime` | The same condition and limit |
| outside check: with chosen scripts, other checks may have no cases | A full run is as strict, and a chosen script still needs cases of its own |
| simulator: `meet`, `--copies`, and no revision may disown a true one | New or stricter. `settle` is unchanged |
| simulator: `equivocation` without a proof | **Looser**, for an alarm that the product did not raise before. Sound where a number was used twice and erased. It also excuses the alarm about an honest device after any believed lie about it: 33 of 2,000 traitor seeds need that |
| simulator: `equivocation` about a device that signed a false checkpoint | Sound: it accuses only the liar, and its proof must verify |
| `TestEveryServerCanLieAtOnce` spells out the nine lies | Stricter: it no longer takes its list from the code |

### The fleet's checker, changed by the fourth model

The next section checks these. They come from 18 small workloads and 96 random ones, which restore, wipe and remove far more of a vault
than the shipped ones. Each has a test. Every row but the last two makes the checker accept something that it used to refuse.

| Check | Why it was wrong | Now |
|---|---|---|
| `fork_flagged` | An old statement named a branch that the lab had destroyed, so no proof could exist | `diverged` at once, and `equivocation` if the branch ever arrives. The first form also demanded `diverged` for a longer branch, which frontiers cannot show |
| `no_loss` | A deletion that arrives between the lab's look and its save makes a second record at one path | On such a path, overwritten and deleted values may show. None may be lost |
| who is out | A removal stored ahead of its parents is in no frontier | The `membership` finding of its target or of a survivor counts too, unless that device knew the signer was removed |
| `no_false_alarm` | A newcomer that is suspended while pairing has no recorded key | Its sponsor's removal is a cause |
| `synced` | A slow relay delivered a restored peer's last acknowledgement under a second before the claim | That word counts. The peer must still have stored the edit |
| `synced` | A removal that a restore had undone counted for one more second | It must be on the disk at the claim too |
| `wake_to_current_ms` | Wakes waited for revisions that a lost disk or a removal kept from ever coming: samples of up to 30 s | Those revisions are left out, if they never came |
| `liars` | A relay that only delayed was "caught" for passing on a removed device's data | Not counted, unless it forged |

The violations that were the product's stay violations. [The lab's page](../docs/develop/lab.md#how-a-run-works) lists three. In the fourth,
`Synced` said yes for an edit that a restore had destroyed, once the device had erased any history. The simulator asks only about edits that a disk still has.

## A fifth check

A model that wrote none of them read the fourth model's changes to the checker, and the changes to tests from 2733bbc to b090b47.
Nothing in `lab/promises` changed in that range, and a second reading of its earlier changes agrees with the table above.

| Change | Was the old form wrong? | Is the new one as strict? |
|---|---|---|
| checker, `fork_flagged` | Yes: no proof can exist | Yes. It applies only after the signer's disk was swapped, and the proof is still due if the branch arrives |
| checker, `no_loss` | Yes | **No.** It also passed a deleted record that came back with no edit against it. Now the deletion must have been crossed by an edit, or its author removed |
| checker, who is out | Yes | It takes the product's own finding as evidence, but only of a removal that the lab made |
| checker, `no_false_alarm` | Yes | Yes: only before the newcomer is ready, and only if its own sponsor was removed |
| checker, `synced`, a late acknowledgement | Yes | Yes: it must be the last word heard, and the peer must have stored the edit |
| checker, `synced`, an undone removal | Yes | Yes: the same wherever frontiers only grow |
| checker, `wake_to_current_ms` | Yes | **No.** A peer's removal, however much later, dropped the whole wait for it. Now the wait counts until that removal |
| checker, `liars` | Yes | Stricter |
| simulator, `replanted` and `outran` | Too wide | Stricter |
| simulator, `checkAlarm` | Yes, for an alarm that can have no proof | **No.** It excused a missing proof even on a device that rests on the checkpoint which gives one. With that proof taken out of the product, 300 of 300 `--copies` seeds passed. With the excuse closed there, 41 fail, and the product passes 1,000 |
| fleet, the sponsor kept awake | Yes: the record called a connected device asleep | The checks are the same, and hold for longer. But the fleet does not notice a sponsor that never stops waiting; `leave_test.go` guards the one known cause |

Both tightenings of the checker have a test that fails on the form before. Nobody else has checked these three, and the 96 random workloads were not run again.

## A sixth check

A model that wrote none of them read the fifth check's three tightenings, at 6b3acb9. Each is at least as strict as before, and no case was found that it judges wrongly.

| Change | At least as strict? | Still right? |
|---|---|---|
| checker, `no_loss`: `mayNotHold` | Yes: it only adds a condition to the excuse | Yes. The first record can show again only if an edit crossed its deletion, the deletion is held, or the record of the run is incomplete, and all three stay excused. Two saves that race one deletion make one new record, since its ID comes from the path |
| checker, `wake_to_current_ms` | Yes: the one case that changes counted nothing, and now counts until the removal | Yes. That removal is always after the wake, and a peer that is never removed still leaves the wait unfinished |
| simulator, `unprovable` | Yes: it only adds a way to refuse the excuse | Yes. A stored revision and a base of its author's that disowns it are the two halves of a proof. It asks the product's own `Disowns`; if that said too little, the old excuse would return unnoticed here |

With the two changes to the checker undone, their two tests fail. `keystead-lab sim --copies --seeds 300` passes.
The proof was not taken out of the product again, and the 96 random workloads were not run.

## A chain of second readings

Each row was checked by a model that had not made the change, and for the checker by one that had not seen the product. [checker.md](checker.md) has the reasoning.

| Change | Why | The next reader's verdict |
|---|---|---|
| The checker's excuses were rewritten from the documents, and five of its tests with them (6c982f7) | its last editor had read the core | Four as strict or stricter. "replaced by a held edit" had become **weaker**, and gained a second record |
| `fork_flagged` waits for both branches unless their author signed the statement; `no_loss` excuses an edit that a later author could not read; seven smaller excuses for removals that cross (6b19ac8, 89f80d7, 07f7a8c) | no sound product could meet the old rules | Each old rule was wrong. **Four excuses let a doctored fault pass**, and were narrowed (b40ae30) |
| The clean record of "a removal that outlives its signer's" (b40ae30) | it was itself one of those faults | As strict, but a helper dated a backup wrongly and relied on a fault of the checker's |
| An announced removal survives a restore to a later backup; a device that dies within 10 s owes no count of rejections (6479b13) | real records failed though the product was right | Right. It asks less, and no less than is promised. A device that is restored and never starts again keeps its removal |
| The simulator accepts `equivocation` without proof on its author's own statement (f7e65e3) | the alarm no longer waits for the revisions | Too wide, twice: it now needs a real second branch in a statement which that same device read |
| That device keeps what it read when it is renewed | seed 4407 failed on a true alarm | Right, and stricter than before. A clone is still excused by what its twin read |
| Six tests of the NAT lab attach a file first | a direct link now needs a reason | As strict; five fail without the attachment |
| `TestAPowerCutAfterAKilledFoldLosesNothing` watches from before the store opens | the flush moved | As strict; it fails without that flush |
| Three tests of the fleet and the report | moved, reworded and made stricter | As strict, or stricter |

Two kinds of real record still fail though we believe the product right, and their rules were left alone. In one, flooded devices on full processors hang up
with forgeries unread. In the other, a device's backup is taken within a second of its own removal, so the checker cannot tell that it still knows.

## The store's checks of its own files

| Change | Why | The next reader's verdict |
|---|---|---|
| `TestDaemonStopsWithItsVault` unlocks before it removes `vault.db`, and expects `ErrReplaced` in place of "no such file" | the vault now closes at its first step after the removal, so it cannot be locked and unlocked in between | As strict: the daemon must still end, with the cause. `folder_test.go` covers the other ways to notice |

## Exact history

Read by a model that had not written the change (96d3486, 075ba7c).

| Change | Verdict |
|---|---|
| `copy-from-long-ago` expects a proved `equivocation` in place of `diverged` | Stricter. `diverged` was a guess there, and is rightly gone: once A has the copy's edit, the copy is merely behind |
| `trap12-year-away` stops ten times in place of five | As strict: the same year, the same erasure, the same end. `late-keep` now holds that six days are too few |
| The lie `ahead` became `gap` in two scenarios | As strict for what they test, but **no scenario told `ahead` any more**. `invented-parents` does |
| The lie `trails` became `spine` in four scenarios | **Weaker:** a false trail was believed, but a false spine is refused from the history, and none of the four depended on reading one. `false-spine-across-a-gap` does |
| The `absences` theme restarts 0 or 7 times | **Weaker:** a third of its draws no longer erased, and none had a removed device erase. The themes in `random_erasure.go` do both |
| The simulator's `believed` was the device's own verdict | **Weaker:** a device that accepted every false checkpoint excused itself. The model now says when it could not have known, and forfeits only what is under a false checkpoint that applies |
| `framing_test.go` | As strict. Its three framings needed a device to sign a claim about its past, which no longer exists; the new forgery has a control that passes |
| `status_test.go` and `attachments_test.go` let eight days pass one by one | As strict. The first still asserts that history was erased; in the second that now happens at the next contact |
| `history_test.go` | Stricter: merges and erased parts are drawn, and held against a plain search |
| `format_test.go` | Stricter: version 1's hash is still pinned, and proofs are tried in both versions |

The new checks and a hostile reading then found ten faults in the product. [exact-history.md](exact-history.md) lists them.

## The rest of version 2

Read by a model that had written none of it, as the difference between f97c062 and 217930c. "Mutant" means that the fault was planted and the test run.

**Weaker, and made strict again**

| Change | What was lost | Now |
|---|---|---|
| `receipt-survives-crash` gains a third device, since only an absent peer causes a deposit | B now finds the receipt in another mailbox. The scenario passes with a mutant that never stores a peer's receipt | `TestAPeersReceiptConvictsAfterACrash` fails with that mutant |
| `TestKeepSignedInAdvanceKeepsNothing` expects a keep that names no removal to be refused | It is refused only from its signer. Passed on by a peer it is stored, and nothing tested that it then keeps nothing | `TestRelayedKeepThatNamesNoRemovalKeepsNothing` |
| records' `TestBytesArePinned` has new bytes, since half of a record's ID is now random | It no longer pinned what version 1 wrote | `TestReleasedBytesStillMeanTheSame`: the old body gives the old snapshot and digest |
| `FuzzBackupTables` | Checkpoints moved to a table that it did not damage | it damages that table too |

**Asks less, and left so**

| Change | Verdict |
|---|---|
| The checker accepts `server-refusal` on no grounds | It accuses nobody, like `stale`. But a device that raised it falsely would pass, since the checker does not look at refusals |
| `TestReceiptIsSharedAfterAReconnection` sends a greeting | A receipt now waits for the peer to come, as the protocol says. The test now really reconnects, which the old one did not |
| Three tests of one damaged block gave way to `heal_test.go` | Deliberate: one bad block now empties the whole mailbox, where it cost only its boxes. The new tests are stricter on wrong answers, for six harms to every file. A box that disagrees with its index is still discarded alone |
| `release_test.go` leaves out the head | An upgrade makes a new one. Contents and the rest of the standing are still exact, and the new warnings must name exactly the peers |
| `roundup-never-comes` and `TestOnlyABackupOfTheLastDayStandsInForANewOne` are deleted | Roundups and daily backups are gone |
| Simulator: an edit under a false checkpoint may be lost once an attic has kept it for its whole time | That is the promise. Any device's attic will do, so a second device that never put the edit in its own would pass |
| Simulator: a salvaged edit may be held in place of applied | Only if no survivor ever had it whole, which the old check skipped altogether. It must still be held, so on the whole this is stricter |
| Simulator: `forfeit` takes in what is omitted under a false checkpoint that a locked device erased to | Narrow, and the paper key must still find the value. The set of those checkpoints is the world's, not the device's |
| Simulator: `disputable` accepts an alarm about a true checkpoint from a device that has used a false one under it | Narrower than before, when any believed lie excused every such alarm |

**As strict, or stricter**

| Change | Why |
|---|---|
| The importer's fixtures, and a message in `limits_test.go` | Still exact. Warnings now name the record. LastPass's `&amp;` is decoded, and the old value is pinned in a second field |
| `TestAttachmentIsNotTakenFromALongerName`, `TestHistoryCannotMultiplyAFile` | Their inputs gain the fields by which a format is now recognised. The assertions are the same |
| `TestGunzipStopsAtItsLimit`, `FuzzKDBXContent` | Moved to `kdbx`. The second now counts only the first group's entries, and also bounds placeholders |
| `unreached.txt`, `TestBacklogLargerThanTheQuotaCrossesAMailbox` | Stricter: exit code 7 and `ErrBehind` are required, in exactly the rounds that are behind |
| `lost_phone.txt` forbids `pending:` in place of `pending` | That is the only form in which `status` prints the word |
| The power-cut lab and the promise checks accept exit code 7 | Those states gave 0 before. Neither takes 7 for convergence |
| `TestRemovedDeviceIsShutOutAndCanJoinAgain`, `TestInterruptedRejoinKeepsLocalEdits` | Stricter: the edit must first be held, and then arrive as before |
| `TestSyncThatAFailedWriteCutsShortSaysSo` has a long value | The first answer now carries a short one, which left no round to cut short |
| frames' `FuzzRead`; the record's "other version" | They follow the version numbers, and are as exact |
| `TestDrippingMailboxHoldsUpNoFetch` | Three times the edits in the same 30 s, and a second kind of drip |
| `TestMailboxCannotFrameADeviceAsRestored` | Fails with a mutant that takes its own earlier slot for a copy's |
| `TestReplayedRequestCostsLittle`, `TestOldReceiptSetsOffNoEndlessCheckIns`, `TestLockedThiefCannotBloatItsRemoval`, the core's fuzzers | New messages, the same limits. The fuzzers' deposits now pass through a real mailbox |
| `two-incarnations` gains an absent device | The same lie, and the same 30 s for both devices |
| `false-statements`, `TestFalseStatementsCostNoEdit` | Stricter: the lies must raise no alarm. So the control counts lies told, in place of alarms |
| `salvaged-then-kept` expects the value to apply | Stricter. It fails with a mutant that gives up holes for ever |
| The simulator's `omitted` leaves out what another checkpoint in use has | Stricter: fewer edits are excused |
| The simulator's `fork` check waits for the removals if only a left-out row shows the divergence | Looser by that wait alone: without them the reader cannot know. Not yet read by a second person |
| The simulator's time for slow links counts edits that are yet to be handed over | Looser: they must cross the link too, and were given no time. Not yet read by a second person |

## Upgrades, slow links and large fleets

Read by a model that had written none of it: tests and the simulator from 217930c, and both checkers and `converge` from f97c062, up to 0ba5f45.
The counts come from copies of the simulator that also counted each excuse. [The last section](#the-second-reading-of-those) checks the three tightenings.

**Weaker, and tightened**

| Change | What passed | Now |
|---|---|---|
| The model replays no records while a seal is missing, and `converge` did not wait for one | Only the replay looks at version 1's values. In 500 upgrade seeds, a device ended 20 times without a seal that a peer had | `converge` waits for the seal. It comes in time in seeds 1 to 1,000 |
| `twinsOn` asks no proof about a first seal | A first seal that arrived beside an *edit* with its number | Only two seals are excused. The product goes by the number alone (`isFirstSeal`), and no script signs such an edit |
| `TestARemovedDevicesCheckpointHidesNothing` tries two of the three orders that its neighbours try | In the third, a record that only the thief purged is held, not shown | That order is pinned too. It is as the protocol says |

**Asks less than was promised, and left so**

| Change | Verdict |
|---|---|
| `converge` allows 30 s **plus** 1.5 times the missing bytes, up the slowest link and down the slowest (ff4ec0e) | Some allowance is needed, since 300 kB cannot cross 64 kbit/s in 30 s, and it is zero without a slow link. But the fifth promise names none, and this one is wider than the bytes require. It is added even when they would fit in the 30 s: with the larger of the two as the limit, 1 more of 500 default seeds fails. It also lets heads wait for attachments: without those bytes, heads are late once in 600 `--phones` seeds |
| The model never replays records that rest on a checkpoint written while a seal or key was missing | A gap in the model, which no promise excuses. 21 of 1,446 devices ended so in 500 seeds, and nothing checked their old values but agreement with their peers |
| Beside a suspect snapshot, a replaced value may show if its record has a held one | Used 25 times in 500 seeds. Reads warn, but it is an old password shown as current, and the upgrade guide speaks only of held values |
| The outside check removes a removed or restored device's attachment that has not come 10 s into a calm | It does as the guide says, and the loss of one that was shown as synced still fails. But it asks only one device, so an unsynced file that another has whole, and that fails to cross, passes |

**Asks less, with reason**

| Change | Verdict |
|---|---|
| `TestARemovedDevicesCheckpointHidesNothing` and `TestAThiefsPurgeOnTheOldSideHidesNothing` expect an honest edit to be held | The old expectation was wrong: the edit survives only in the thief's snapshot, and `TestAForgedSnapshotAppliesNothing` shows that applying it applies forgeries too. Both lists are still exact, and the guide says so |
| Beside a suspect snapshot, a value may be gone if version 1 erased every copy | No upgrade can bring it back. It needs both that no seal has it and that an edit under that snapshot replaced it. Used 26 times in 500 seeds |
| `unevenBytes` counts what has yet to be handed over | Those bytes must cross the link too |
| `TestSamples` needs `KEYSTEAD_IMPORT_SAMPLES` | The same assertions, and a missing README now fails. But nothing sets the variable, so it runs only by hand. It passed at bd2ccfa |
| "six return" may flush devices 42 times, not 35 | A limit raised after it failed, on its author's measurement that seeds gave 31 to 39 before too. It is no promise, and the other five limits fell |
| The outside check's lying mailboxes get a sleeping third device | Conviction is still required. A mailbox that splits two online devices is no longer convicted, since nothing is deposited for them, and the README now claims only the absent case |
| The outside check alters each signature of a proof, not one byte near its end | Stricter on signatures. It passes over lists of receipts' names, so a proof with an unused name altered still verifies |
| The outside check ignores the exit code of a poll | A judged call follows each, and a crash in a poll still fails |
| Checker: with no server at all, only devices that direct links may join must agree | The fifth promise needs a path. Links count if allowed, not only if made, so a device cannot excuse itself by not linking |
| Checker: vaults recorded in brief are not judged on forks, and one such vault halves the forgeries that must be logged | Their records lack the evidence. Only the new fleet workloads and some random ones ask for it |
| Checker: an earlier `stale` warning counts; a claim's age allows for the time that asking took | Both old rules blamed a right device. A warning must still be raised anew after recent word |
| Checker: waits that span a time with no path have figures of their own | No check changed, but latencies of outage workloads cannot be compared with earlier ones |

**As strict, or stricter**

| Change | Why |
|---|---|
| The outside check's `must` records a failure in place of ending the run | It fails `available` |
| Its trials count deletions, and its excuses for a removal end when the device is paired again | Stricter |
| Checker: no tolerance for clocks within a vault on one machine | Stricter |
| `left-out-row-with-two-removals` locks a device; scenarios marked as races get 20 seeds | The same checks, on more timings |
| The model tells revisions of the two versions apart by version as well as number | Each version counts from 1 |
| Renamed helpers and tables; two planted bugs that follow moved code | The same assertions |
| Checker: a branch 256 revisions old no longer excuses `disputed`, a held value or a missing alarm | Stricter. Its test now requires the violation |
| The power-cut rig waits for its own cancellation after it has closed a connection itself; a test's server waits for its port | Neither passes over an answer of the product's |

## Lost edits and attachments

These were written by the model that made the changes, and are [checked below](#the-second-reading-of-those). [last-losses](last-losses.md) has the causes.

| Change | Why |
|---|---|
| Looser: `synced` does not ask for an attachment that a checkpoint in the author's use took as applied and does not name | It already let that go once the author had erased. A peer may erase a week earlier and never fetch it, and `converge` then demands the opposite answer. An author whose records still need the file is held to it as before |
| Looser: `revived` and `purged` pass over a value that was accepted apart from the edit that ends it | An acceptance is a write, and concurrent writes are kept. One that comes before or after is judged as before |
| Looser: `replay` takes provisional edits as applied, and `same-records` passes over a device that has some | The product's rule changed. New checks at each line bound which edits those may be, and require a warning |
| Looser: `revived` lets such an acceptance bring back its whole record after a deletion | So does any edit that the deletion had not seen |
| `lost-edit` and `hand-over` count a discarded value as ended only if the discarding reached a survivor, and no acceptance beside it did | It went by the last command, also one that never left its device |
| `settle` waits for agreement again after its last flush, within the same 30 s | It judged peers before a hand-over of that step could reach them. A new check forbids a readable folder that has not handed over |
| Stricter: `settle` recovers with the paper key, in place of excusing an edit whose key no survivor was owed | A device that needs that may show edits as local-only until then |
| The model's roster leaves out removals and keeps whose signers a joining device knows only by introduction | It panicked |

## The upgrade checks

Written by the model that made the changes, and [checked below](#the-second-reading-of-those). [version-1-migration](version-1-migration.md) has the causes.
The two upgrade rows under "Asks less than was promised" above no longer hold.

| Change | Why |
|---|---|
| Stricter: records are replayed while a seal or key is missing, and under checkpoints written at such a time | The model now knows which seals each checkpoint read |
| Stricter: beside a suspect snapshot no replaced value may show, in the simulator and in two property tests of `legacy` | Such a value is now eclipsed. A value may still show if its successor lies only under a snapshot that removed devices alone vouch for, or a thief could blank the vault |
| Stricter: `converge` requires every seal that a survivor could ever read | It asked only for those that a peer still stored |
| Looser: beside a suspect snapshot, an old value of a record in the trash may be gone | The trash's history was counted as its values. An applied edit must have replaced it, and it must not be in force in the replay. This was five of the first 20 failures |
| Looser: `revived` and `purged` pass over an edit that follows a seal which the device has not read | The change that links it to the older value is in that seal. `replay` still requires the exact merge of what the device has. `purged` used to skip these records whole |
| `hand-over` counts an original that came in a seal | It looked only at version 2's revisions, and so blamed a held copy for an edit that a keep applied |
| The model's set of a checkpoint follows each author's own chain | It took all ancestors, which is wrong once a seal is left out |
| The planted bugs "checkpoint written ahead of a late keep" and "holes given up ahead of a recovered device" are caught by unit tests | Their scenarios, which stay, caught them in 1 of 120 runs and 0 of 100 |
| `unanswered-reads` has a slower link and more wakes; a rule whose scenario is a race gets 20 seeds to fail in | They no longer failed without their rules |
| Looser: beside a suspect snapshot, a value that the owner discarded may be gone | As in any other vault |
| The planted bug "spine unreadable until it is on disk" is caught by a unit test | Its scenario no longer reached it. A seed that failed without the bug had hidden that |

## Full boxes and lost files

Written by the model that made the changes, and [checked below](#the-second-reading-of-those).

| Change | Why |
|---|---|
| Stricter: the outside check removes an attachment that has not come only if no member can read it | It asked one device. The row above on that no longer holds |
| Three mailbox tests expect a full box to give up one expired slot after seven days, not all idle ones after 30. `TestTheFullestReplyFitsAFrame` expects its refusal on day 6, not 8 | The [rule changed](beyond-peers.md). The box now stays at exactly 64 slots, and live slots must still be refused |

## History in the trash

Written by the model that made the change, and [checked below](#the-second-reading-of-those). [late-history](late-history.md) has the rest of that work.

| Change | Why |
|---|---|
| Where edits are omitted, `replay` compares the live values of a record in the trash, and no longer its history | It counted old values there as the record's, in both directions. A snapshot may forget them, and a concurrent purge may or may not erase them, so with no edit omitted history was never compared. Stricter too: a replaced value that is alive again in the trash, or a live one that has become history, used to pass. `purged` still searches all history |

## Slow links

Changed by the model that wrote the [rules for slow links](jams.md). [The next section](#the-second-reading-of-those) checks them.

| Change | Why |
|---|---|
| `converge` gives heads no time for attachments | Stricter. It applies until heads first agree |
| The bug planted for `backlog-goes-up-once` takes out every refusal of a range, not only the author's turns | A narrow link now serves one reader at a time by a second rule, so the scenario passed without the first. `attachment-goes-up-once` still needs that one |

## The second reading of those

A model that wrote none of them read every change to a test, check or scenario from 05bda3e to 9e53af2, and the three tightenings before it (84b6a5f).
The verdicts come from reading unless they give a count. Nothing under `workloads/` or `lab/checker` changed, and no limit of `TestCosts` rose.

**Wider than needed, and narrowed.** Nobody else has checked these. With all of the first three, 600 tangled seeds pass.

| Change | What it let through | Now |
|---|---|---|
| `revived` and `purged` pass over a value that was accepted beside the edit that ends it | The old check was wrong, since an acceptance is a write. But the excuse also held on a device that never got the acceptance | The device must hold it, or a copy of it |
| `synced` does not ask for an attachment that a checkpoint in use has ended | The old check was wrong for a purge. But a checkpoint that had given the edit up as a hole also counted as ending its attachment | Not if the checkpoint omits that edit |
| Accepts and discards were left out of tangled scripts (7f8b773) | The model was at fault, and was repaired minutes later. They stayed out | They are back |
| `TestOutage` gave way to tests of a budget of redials | Stricter on the rate of dials, and it adds silent servers. But all servers had 10 s to be found again, where two had 4 s and more had 9 s. The product needs 2.35 s at worst in 40 runs of each size | Where servers refuse, all must be back in 2.5 s |

**Asks less, with reason**

| Change | Verdict |
|---|---|
| The model accepts and discards one value on two devices (f4361bb) | Mostly stricter: a discard once excused the value for good, and must now have reached the device with no acceptance beside it. `hand-over` passes over a value that was ever accepted, which is right, since a discard beside it does not win |
| An acceptance beside a deletion brings back the whole record | Sound, as for any edit that the deletion had not seen. It uses the narrowed rule |
| [History in the trash](#history-in-the-trash) | Sound: the same comparison without omitted edits already left history out, and `purged` still searches all of it |
| `replay` takes provisional edits as applied | It follows a new rule, and new checks bound the edits and require a warning. Two gaps remain: an edit that came in the same step as the removal passes in either order, and only agreement with a peer bounds how long the state lasts |
| `fork` takes a left-out row at the tip that it stands for (fb72d38) | Sound: a given row was already judged so. The side that is further along must still flag it |
| Three mailbox tests follow the rule of seven days | As exact under the new rule. Live slots are still refused, and no two receipts may contradict |
| Beside a suspect snapshot, an old value of a trashed record may be gone | Sound: an applied edit must have replaced it, and the replay must not have it in force |
| `revived` and `purged` pass over an edit that follows an unread seal | Sound for what that seal links. It excuses every later edit of that device's, in any record, but `replay` still requires the exact merge |
| `hand-over` passes over an acceptance that never reached the device (37b6bfb) | Sound: the owner's discard then stands, as in `lost-edit` |
| `settle` uses the paper key if only a joining device has a key (16b05eb) | Sound: such a device grants nothing. The warning is still required first |
| `fork` waits for the removals where a suspended author has no row (8730e40) | Sound: until then the reader cannot tell that from a left-out row. The finding is still owed |
| `authentic` lets a paired copy of a device vouch for a removed author's revision (05a19c3) | Sound: a copy is the paired device, signs the pin, and must have had the revision |
| A rescued device inherits the statements that its backup had read (4cec407) | Sound: they are on its disk, as after a recovery in place |
| Beside a suspect snapshot, a discarded value may be gone; a checkpoint's inputs include one that was used without a verdict | Sound, though the first does not ask, as `lost-edit` does, that no acceptance was made beside the discard |
| The model's roster leaves out acts whose signer is known only by introduction | It applies only while a device is joining, and the model could not build that roster at all |

**As strict, or stricter**

| Change | Why |
|---|---|
| `settle` runs `recover keep` where only the paper key opens something | Stricter: such edits were excused, and must now be warned of and then read. The recovery also signs keeps, so in those runs it could cover a keep that was missing |
| `converge` flushes, and requires agreement again | The same 30 s |
| `converge` gives heads no time for attachments (6e7e65a); the simulator checks a folder's own mark | Stricter; and as the library does |
| `unanswered-reads.txt` has a slower link and more rounds | Harder, so that its planted bug is caught in every run |
| `removeLostFiles` asks every member | Stricter |
| `paired_again.txt` waits for any line's end | It only waits for the code. The join that reads it is asserted as before |
| `converge` waits for seals; only two seals share number 1; a third order is pinned (84b6a5f) | Each is stricter. The first has since been widened to every seal that a survivor could read |
| The replay beside missing seals and suspect snapshots, and two property tests of `legacy` | Stricter: no replaced value may show |
| The planted bugs' runner, entries that follow moved text, and `FuzzShortStatement` | No planted bug was dropped. Three moved to unit tests, one got wider, and races get 20 seeds to catch theirs. The fuzzer now also requires that an expanded statement parses to itself |
| The simulator's dials | They follow the product's new budget, and no limit moved |

### What reading the new rules found

| Effect | Cause | Test |
|---|---|---|
| In an upgraded vault, a thief's checkpoint hid every record and nothing was disputed | A checkpoint passed its check if its summary named a revision that the checker lacked, and nothing proves a summary. Changes of version 2 are now compared all the same. Those of version 1 cannot be | `TestAMadeUpSealHidesNoLaterEdit` |
| A removed device's late edit applied for good, with no alarm, on a device that had not heard of the removal | Its checkpoint listed the edit as given up, and that device signed a copy. An earlier checkpoint with a made-up lack kept it from being checked. The copy is now held until every peer uses the checkpoint, which the remover never does. By reading, a device that knows of no peer but the thief is still fooled | `TestAGivenUpEditIsNoWayPastARemoval` |
| A removed device got 30 answers in three seconds where strangers get 3, and each reopened the path to costly trials | Chain pages that alternate two stored admissions counted as progress | `TestPagesOfKnownAdmissionsShareTheStrangersAllowance` |
| Forged acts were dropped and not logged | A chain page never reached the code that logs a stranger | `TestAForgedPageOfAdmissionsIsLogged` |

**Left open.** A thief's checkpoint also escapes its check if an earlier one of his lists a made-up edit as given up (aa2673d), in any vault. `TestAGivenUpEditIsNoWayPastARemoval` uses that.
By reading, it gives him no more than withholding an edit does: the checkpoint is taken on his word, and is void once he turns out to have been removed.

Reading found no way to apply an edit, call one synced or convict an honest mailbox through provisional edits, mentions, exchange between copies, left-out rows, the freeing of slots or the store's
cheaper checks. A chain page takes no keeps, so a locked thief cannot use it to pass its allowance. Letters from strangers and from copies had no fuzzer, and each now has one.

The reader's own three changes (dfc5ab5) were read by another model. Each only narrows an excuse or adds commands to scripts.

## The tests that changed with the fixes in bugs/

Each bug's file lists its own. A model tester that had not written the change read each of these against 49c67af.

| Change | Verdict | Done about it |
|---|---|---|
| The server's timeouts and rate (C1) | The old ones depended on timing. As strict, or stricter | |
| A notice that counts (H2) | The old one required the bug. Stricter | |
| `TestCosts`, two of five online (H2) | Looser, and the old one was not wrong | Recorded as [a cost](cost-of-the-fixes.md) |
| `recoverable` (L5) | Looser where no checkpoint was false | Narrowed |
| The importer's warnings and fixtures (W7) | As strict | |
| `release.agree` (W7) | As strict, but the old one used `Export` as documented | An upgrade step in the changelog |
| A planted bug in accepting purges (L4) | No longer caught | The test was restored |
| `synced` (L3) | Stricter, but for one exemption that covered a device's own edits | Narrowed |
| `converge`, and `holes` with a gone peer (S3) | First too wide. Then acceptable, but `holes` counted days in which the device was off | It now goes by the device's age. It still does not require recent contact, and this last change has had no reading |
| The checks of removals (S1) | `settle` was weaker, and one excuse loose. Void removals come from the product itself | Two of three mended. `lost-edit` and `revived` still run only after the attic is restored. `checkHastened` and `restsOnSpoilt` came after the reading |
| The tests of restores, after that fix was undone (L8) | Acceptable | |

## From ef2ce3b on

A model that wrote none of them read each change to an existing test, check, limit or known-bug script. It also ran the scripts that had left `lab/sim/known` in their old form, with 30 or 40 seeds each.
All passed but two: `restored-after-two-kills`, below, and `rejoin-drops-removal`, whose fix is in the pairing handshake, which the simulator lacks.

**Not as strict, and mended.** Nobody else has checked these.

| Change | What it let through | Now |
|---|---|---|
| `restored-after-two-kills` got another edit at its start, and one seed | Its workload was changed. The first form fails 98 seeds of 400 and the second 38, not 1 in 30. The script was wrong, though: each of those has the password from a deposit | The first workload, with 20 seeds. It asks for the password or the alarm, and none of 400 seeds has neither |
| `expect uses` passed over a server on standby | A connection to a retired or convicted server, in each scenario that forbids one | `standby` is an answer of its own. Two scenarios expect it of a spare mailbox, and the rest `no` as before |
| `silence` counts calls apart for a peer out of reach | The old budget was wrong, since the fifth promise needs those calls. But a suspended device, which nobody owes an answer, could call for ever, and the planted "retries never slow down" went uncaught | Only a paired device has that allowance. Two scenarios guard it and its limit |
| `TestASuspendedReaderDoesNotKeepTheAppOut` | It no longer had the app open the vault, which was the bug | It does again, while the reader stands still |
| `TestAnEditAheadOfItsKeyIsNotSummedUpUnread` | Nothing: it required no checkpoint at all, which was a bug, and now that none covers the edit and that it is read later. But it would have passed with nothing erased | It requires that the device has erased |

**Asks less, with reason**

| Change | Verdict |
|---|---|
| `idle` waits another hour if a device is joining | The check was wrong: the hand-over after a newcomer's hour of waiting fell into the measured hour. A retry that never slows down still shows in the next |
| A run may have 10 million events | It bounds a run's time, and no promise. The 30,000 in ten seconds are unchanged |
| `TestCosts`: 150 flushes for 135, one mailbox flush for none, 9, 56 and 215 for 8, 50 and 190 | Looser, and the old limits were not wrong. They are recorded costs of fixes, with up to 8% to spare. The cause of the first was not isolated |
| `TestRecordThatCameBackOutlivesAnEmptiedTrash`, and the model's "accepting everything is like syncing" | **Asks less than the known-bug test**, which wanted the values shown. They are held, with nothing lost, and the attachment and both devices are now checked too |
| `TestRestoringRepeatsNoValue` | Sound: its reason is what an earlier release would show, and it asks exactly that |
| The undo model's excuses | Stricter about paths. It excuses "no longer kept" after a purge of any record, and a refusal once anything was settled. Both are refusals, so neither hides a wrong value |
| The undo model compares only values once a held move has been settled | Sound as far as loss goes. A wrong path, or a value too many, would pass in those histories |
| Four scenarios went to `known` when three fixes were undone | They are open bugs again, and `keep` is as it was before them |
| The model takes a removal that reaches a recovery from the product | It shares the reading of acts already. `late-edit` does not depend on it |
| `false-alarm`: `stale` on a disk that a wrong clock wrote; `contested` for a removal that a recovery outlived | Sound, though the second is the product's own reading of the acts. `equivocation` by the paper key is now never excused |
| `authentic` while a device reads its attic; `granted` for an overruling that leaves its device unpaired | Sound: that disk had stored the edit before; such grants would not count |
| `lost-edit` lets a value be in the trash if a purge hid it from its deleter | Sound: it can be restored, and `replay` must agree |
| `replay` compares values, and not paths or dates, once given-up edits are merged | Stricter than the rule for omitted edits, which those runs had. A lost rename would pass if every device lost it |
| `holes` starts a device's week only once it is paired | Stricter for giving up. `converge` then waits as much longer for a peer that is gone, as the product does |
| `TestAStalledBackupDoesNotHoldUpOtherCommands` waits 30 s for 2 | As strict: the backup stays stalled until the commands return |

**As strict, or stricter**

| Change | Why |
|---|---|
| The race of `sync` with a slow link; the slow handshake | One `Sync` must do, with either side dialling; a shorter wait, and more handshakes |
| `TestTheStoreIsBehindOnlyIfItsFilesLackWhatWasStored` | The row that changed lacks a confirmed commit, so the old one required the bug |
| `TestWriteRefusesWhatReadWould` | The same sizes, on the kind of file that still has that limit. A backup's frame has no such test |
| `TestAFolderMoveIsShownWholeOrNotAtAll`, `TestHandingOverManyErasedEditsMakesNoConflict`, `TestUndoSinceGoesByWhenEditsWereMade` | Each asks what its known-bug test did, and more: a restart, the counts, a slow clock |
| `TestFilesThatARecoveredFolderNeverHadAreNotLost`; the replica rig's `tell` | Only how the state is reached has changed |
| `TestRenewingADiskThatWasPutBackLeavesTheOthersPaired` | It gave way to scenarios, and came back when its fix was undone |
| `recovery-after-an-unheard-removal`; the tests of a folder's copy | One more alarm is required; new cases, and the old one keeps its steps |
| More seeds for two known scripts | They must fail in one seed, so more seeds keep a rarer bug in sight |
| `locked-device-misses-held` with two slow clocks | Its first form passes too, in 40 seeds |
| The model's sets of checkpoints, and its seals (8be13f2) | They follow what a checkpoint really covers |
| The liar no longer hangs up; `void`; the check ahead of the attic | New or stricter |
| Planted entries that follow moved text | One was dropped with its code. [Others had stopped being caught](bugs/C2-planted-bugs-go-uncaught.md) |
| The 1 s period in `TestEachMeasurementRunsAgainstARealRelay` | No fault test: it asks only that each figure is above zero |
| `holes` by a device's age (02d883f); `checkHastened`; `restsOnSpoilt` | The first adds a condition, and the second a check. The third gives one alarm a cause, which the model works out from the applied sets |

**The tester's case for a suspended backup** ends in its set-up through no fault of the product: it waits for a file that now has no name until it is whole.
Made to wait for the first megabyte that the process writes, it fails at 49c67af and passes now.

**Seen on the way.** `stale-mailbox-one-honest-path` fails 10 seeds of 200, and 9 at 49c67af: the victim has its proof, and 30 s after it has gone the others have not. Its one seed in the tests passes. This was not traced.

## The mends, and changes after 5b4771d

Another model read these, and ran nothing. It found the following looser than before. A third then tightened them, and nobody has checked that.

| Change | What it could hide | Now |
|---|---|---|
| `revived` (8c38a79), which a narrower form had failed in `--traitor statements,checkpoints --seed 76` | Once any false checkpoint existed, a later write excused a revived value | The narrow form is back. In that seed a planted password undid a deletion, as the manual concedes, and the owner then replaced it, so the check no longer saw it. Only a write that replaced a planted password now counts |
| `false-alarm` for an outlived removal | It excused every device, even the recovered one | Not that one. This showed [a false alarm](bugs/W4-a-device-announces-its-own-recovery.md) |
| The undo model's seeds 2160 and 3769 | That case left every record's path and extra values unchecked | All is compared but the path of the one record that went by a held move. 4,000 seeds pass |
| `awaitsUnlock` (01dfd5b) | It also excused local-only edits when devices take turns | It no longer applies when [devices take turns](simulated-turns.md) |
| `divergence.go` | A late flag. Its scenario's 20 seeds were not shown to include one that failed | Unchanged. With the old form, seed 8 of those 20 fails. The flag is still owed, in the step that stores the removals, as the protocol has it |
| `rot_kinds_test.go` (6e028a9) | It no longer asked for quiet, and skipped chunks that the peer lacks | It asks for quiet, and rots every chunk. Both devices stay locked until those are listed, so the records are compared with the peer's, and not with the device's own from before |
| `restored-after-two-kills` | It asks for the password or the alarm, with reason | It must also end with the password, and settle. A second script has the acknowledgement come in time, and requires the alarm |

## From c71e8c6 on

A model that wrote none of these changes read them all. Where it doubted a test, it ran that without the fix. It also wrote the three mends below, which nobody else has read; each only adds a check.

**Looser, and tightened**

| Change | What it could hide | Now |
|---|---|---|
| `TestOverrulingEarlierKeysSparesARecoveryAfterARenewal` lost its first removal | The whole of its bug: it passed with the fix taken out | A second case, in which a copy's renewal is the first removal. That fails without the fix |
| `wakeOffline` has a minute for 4 s | It alone required a wake with no network to end its work before its deadline. `TestAWakeReturnsAtItsDeadlineWhateverHangs` passes without that | `TestAWakeEndsItsWorkInTimeToLeave` requires it, on a virtual clock. How long the real closing takes is no longer checked |
| `TestAProxysIdleLimitIsLearnt` waits 1,000 s for 600 | A route that needs more closes. The old wait was wrong for routes that learn in turn | `TestALoneRouteLearnsItsIdleLimitAtTheSecondClose` requires exactly two, as the manual says. It passed 400 runs |

**Looser, and left so**

| Change | Verdict |
|---|---|
| The fleet's `usable` waits 15 s for 5 | **Not as strict: a limit of a fault test was raised.** A restart that stalls for that long no longer fails a run. No promise sets a time for it, and the wait still counts in "Due to saved". It hides no loss or wrong value. It was put back to 5 s |
| `overruled-removal-stands` has 20 seeds for 400 | **As a scenario it does not show its bug**, which took seeds 272 and 382. `TestOverrulingTwoThievesInEitherOrderBringsThisDeviceBack` does fail without the fix, and the 400 seeds pass |
| The control of the planted upgrades no longer runs the library's tests | A chance failure there would pass for a catch. One bug rests on such a test, which was written for it |
| A planted rule may be caught by any scenario, and a thief's by 2,000 seeds for 400 | Sound: a seed counts only if it passes without the bug. All 44 rules are on record as caught by their own scenarios. Fifteen excuses are gone |
| `same-records` passes over a restored device whose checkpoints omit edits | Sound, since it now shows more than its peers by design. `replay` still bounds its values from both sides |
| `barred` carries a folder's identities on | Sound: only until the hand-over, and only for removals that the folder itself signed |
| `mergeOld` follows a cut through a seal that cannot be read yet | Sound: only for edits that a used checkpoint applied and the cut truly covers, which then must apply |
| `authentic` lets an overruling only clear a device | Sound: it is judged as any other removal in the same step |
| `seen` passes over the empty text | The old check was wrong: no script saves that text, and it named another record's purge |
| `lost-attachment-removed` | The old form required a loss. The new one requires the wait, and then its end on all five devices in the same 30 s |
| A mailbox has a minute to close in the tests of other packages; the daemon a minute to start | Neither was what those tests check, and the mailbox's own tests keep 4 s. No test, before or now, requires it to give up on a hung disk |

**As strict, or stricter**

| Change | Why |
|---|---|
| `revived` with `uproots` | Stricter: it needs a write that replaced a planted password in that record, and a false checkpoint that the deletion had not seen |
| The undo model; `believed`; `awaitsUnlock`; `unevenBytes`; `false-alarm` without `outlived` | Each excuses less |
| `rot_kinds_test.go` | It rots every chunk and asks for quiet. The peer that it compares with has no rot. Spares have a test of their own |
| `rescue … keep file` in seven scenarios and one known script | The same results, by the way that `recover --backup` takes. The six about given-up edits also pass as folders with a second recovery, in 5 seeds each |
| The three scenarios and the other Go tests of a recovery that a removal has missed | They require that the thief is out, where an alarm was enough. `recovery-after-an-unheard-removal` follows the new rule, and keeps its last check |
| The adapted script for overruling earlier keys | It passes, and asks for more on the laptop. Its tablet has the steps of the Go test that passed without the fix, so only the new case above guards that |
| `TestASlowClockDoesNotLetTheEarlierOfTwoRecoveriesWin`, for the case that ends in its set-up | As strict for that case. With the refusal and a second try put in, the case passes on the real programs. Both rest on a backup that is newer than the clock's error; `slightly-slow-recovery` keeps the rest in sight |
| `proof-is-not-left-for-others` gave way to `own-edit-is-not-left-to-others` | Stricter: that fails 19 seeds of 20 at c71e8c6. The old script passes 600 seeds |
| Ten other known scripts that became scenarios | Each fails before its fix within the seeds that it now gets |
| Known-bug tests that became plain ones | Each asks what it did, or more. For `undo --since` after a clock has stepped back, naming the edit is enough, as before |
| `TestSyncThatAFailedWriteCutsShortSaysSo`; `blankBeside`; `TestTheAlarmEndsWhenTheRestOfAnErasedPartComes` | Only how the state is reached has changed |
| `restored-after-two-kills`; the other changed Go tests, the transcript and the Java driver | Checks were added, or helpers moved |
| `pages-for-a-copy-leave-room-for-an-attachment`, the last change up to ffe3ac1 | The known script with the same steps, and 20 seeds for 10. It was read, and not run |

## A known seed, two planted bugs and the three mends

A model that wrote none of these read them, and ran each test with its rule taken out.

| Change | Verdict |
|---|---|
| `knownSeeds` (0f71c37) | **Looser, and tightened.** It excused any failure of `--upgrades` 74, a lost edit too, and would have outlived its bug. It now excuses only the one message, and only while the journal lists the bug as open. A control in which that seed passes is still a pass: the known script is what fails once the bug is gone. Nobody else has read this mend |
| "Removal ahead of its admission implies no row" moved to `plantedInReplica` (9e33bc2) | As strict for the rule: the same text is planted, and its test fails by construction, where the scenario no longer reached it. The scenario still runs. No script now shows that whole devices come to this rule |
| "Broken line leads to another record" is caught by a test of `records` (9e33bc2) | As strict: its table already allowed that, and the test fails with the bug |
| `TestOverrulingEarlierKeysSparesARecoveryAfterARenewal` (7ad96a9) | Stricter. The old case stays, a minute later, and the new one fails if no recovery is spared |
| `TestAWakeEndsItsWorkInTimeToLeave` (7ad96a9) | Only adds a check. It fails if the work gets the whole of the deadline |
| `TestALoneRouteLearnsItsIdleLimitAtTheSecondClose` (7ad96a9) | Only adds a check. It fails if no limit is learnt, and passed 300 runs. The other four tests passed 100 each |

## Unawaited attachments, approvals and the mailboxes that a sync needs

A model that wrote none of these changes read every test that was changed or removed from 159262a to 0a40274, and one of 2ca4b37.

**Looser**

| Change | Verdict |
|---|---|
| `locked-beside-a-purged-attachment` became a scenario | **Tightened.** It went from 300 seeds to one, and the first 20 all pass at 159262a. It now gets 150, of which 7 fail with the rule taken out |
| `TestARemovedPhoneHearsOfItBeforeItMeetsARecoveredDevice` | Its words ask the same, that the phone is not paired, but an unapproved phone never is. At 159262a the recovered device ended with the phone removed (2 runs of 2), and at 30280dc with it waiting for approval (6 of 6). The strict form, which asks for removed, is [expected to fail](bugs/remainders-from-long-sweeps.md) |

**As strict, or stricter**

| Change | Why |
|---|---|
| `knownSeeds` | Stricter: it excuses one message of one seed, and only while the bug is open |
| `TestARemovedDevicesAttachmentIsKeptWhateverPeersHaveSaid`; `TestAFileThatAPeerGotAfterSayingThatItLackedItIsKept` | The old case demanded that a value be dropped on a peer's old word, which is the loss. Both new forms fail at 159262a |
| `missing 0` became `to-come 0` in three scenarios | The old line required that devices stop asking, which is now wrong by design. Their ends still require the file. They no longer reach the revival of an attachment, which the next row covers |
| Four planted bugs moved to `plantedInReplica` | The same texts are planted. Only a checkpoint of 49c67af's reaches them, and two tests build one. No script now shows whole devices come to those rules |
| "recovery-past-lying-servers" | The same rule, under its new text |
| `lost-attachment-removed` | The old line required a wait that was itself a known bug. The new one fails 20 seeds of 20 at 159262a, and its later checks are unchanged |
| Five other known scripts that became scenarios | Four fail 20 seeds of 20 at 159262a, and `removed-newcomer-erased-too-early` 6 of its 20. Three ask for more than they did |
| `TestARecoveredDeviceMeetsAPhoneThatWasPairedAfterItsBackup`; `TestARemovalThatDiedWithItsSignersKeepsAPhoneOut` | The first adds the approval, and keeps each check. The second now requires that the removed phone never gets the new password, also by way of a newcomer |
| Three known tests that moved to `sync_places_test.go` | The same steps, and two ask for more. Each fails 8 runs of 8 at 159262a. Any error of `Sync` passes their first check, as it did |
| 24 renewals for 12 | The chain must not fit, and 12 now does. `TestADismissalNeedsNoChainToItsSender` fails without its rule, and the thief's test still reaches that rule. The case of 12 became a plain test |
| The moved folder (f86d47e) | Only its set-up no longer needs another bug. It still requires no alarm before the move |
| `TestPartsStayWithinTheLimitAndLoseNothing` | A limit of chunks was added, and numbered pieces are joined (2ca4b37). The last comparison is unchanged, and no path in it has such a number of its own |

## The read after a refill from the attic

`settle` now reads the records between taking edits back from an attic and the commit, as `Unpurge` always does. The commit then counts the held values.
Without that read, a restored device seemed not to warn once it was locked (default seed 12001872). No check has changed, and the planted bugs of a locked device's warnings are still caught.
The known script `locked-and-restored-gives-no-warning` is now the scenario `restored-device-takes-back-held-edits`, with the same steps.

## Three changes to the simulator's model

A model that wrote none of these read them, and ran each new scenario for 20 seeds with the change taken out.

| Change | Verdict |
|---|---|
| A purge ends a value behind a planted password (98a38a4) | **Right, and looser in one place.** A purge does erase the history, so the old demand was wrong; its scenario fails 20 seeds without the change. The paper key must find the value in its place, but only where the edit `applies`. On a device that still rests on the false checkpoint it had to before, and now nothing is asked. With `applies \|\| forfeit.has(r)` in that case of `checkContentsBut`, 150 seeds of `--traitor checkpoints` reach it 16 times and pass, so it hid nothing there. That form is not in the tree |
| A device that descends from a removed one is not asked to go on in turns (f51778b) | Right: it cannot pair or erase for the vault. Its scenario fails 7 seeds without the change. The check could now be skipped more often, but 60 seeds of `--turns` complete it 45 times with either rule |
| Pairing a folder again names its earlier keys (30280dc) | Right, and as strict: no check changed, and it passes what `Join` and `Invite` do. Its scenarios fail 20 and 7 seeds without it. Scripts no longer reach a folder that comes back unnamed by this command |

That model changed two tests itself, for [a restored disk's later deposit](bugs/W-a-restored-disk-takes-a-later-deposit-for-its-own.md).

| Change | Why |
|---|---|
| `TestCosts`, "six return": 48 device fsyncs for 42 | **Looser,** by the cost of the fix: one for each of six processes. The other limits stand |
| `restored-runs-once-without-a-mailbox` became a scenario | The same steps and check |

A model that wrote none of them then read those two, and the read after a refill. The 48 is the fix's recorded cost, and no more than that. The scenario is unchanged. The library's `Unpurge` does read the records before it commits.
It also put back what 98a38a4 had lost: the paper key is asked on a device that still rests on the false checkpoint too.

One test changed with [the device that turns up late](bugs/S4-a-device-that-turns-up-late.md). A model that did not write it found it as strict: the machine is never a peer, and the list must still end empty.

| Change | Why |
|---|---|
| `TestADeviceThatTheBackupLacksWaitsUnderAnyKeys`, "a machine that it paired": after its sponsor's removal the machine must be listed, and then is removed too | It required an empty list there, which is the bug. It still requires that the machine is no peer, now after each removal, and an empty list at the end |

## A scenario that raced

`lost-attachment-held` asked for no local-only edit in the instant at which `settle` ends. Beside a lost attachment `settle` does not wait for that, and since checkpoints keep lost values the last letters are then still on their way.
It failed 13 seeds of 20, though not the one that CI runs, and none with 3 s more. It now gives the promised 30 s, and asks again an hour later.
A model that did not write this found it right: looser only by those 30 s, stricter by the hour, and unchanged in `to-come`, which shows its bug. It passes 20 seeds of 20. The old form fails 13 at df6d85b too.

## Agreement, exact cuts and the roll

A model that wrote none of these changes read the differences since 22f47cc in the tests, their data, the simulator, the fleet's checker and the outside check. It asked three things of each change:
does the new rule require it, would the new form still fail on the old bug, and does a check now take the product's word? No person has read them.

### Closed, although the bug can still be reached

| Test | Change | Verdict, and what was done |
|---|---|---|
| `TestEditAfterAKeptGuessSparesAValueThatItNeverSaw` | An expected failure became a plain test that let the password go into the history | **Looser without need.** The merge gives the same wrong answer. The test has both demands now, and [the bug](bugs/L4-a-kept-guess-ends-a-concurrent-value.md) has since been fixed |
| Nine scripts about erasing too early | They became scenarios, since no device erases on a timeout any more | Right for a new vault. **But eight still fail if the vault is upgraded after the erasing,** and nothing tested that. They are expected failures of [a new open bug](bugs/L11-what-an-earlier-release-erased-too-early.md) too. The ninth passes so, and is a scenario in that form as well |
| `TestAValueThatOnlyErasedEditsHadSeenStaysReplaced` | An expected failure passes, with a snapshot that keeps every old value | The same. Its old form is back beside it, under that bug |

### Looser than the rule, and tightened

"Planted" gives the seeds that failed with a bug planted in a scratch copy, before and after the tightening.

| Check | Change | Now | Planted |
|---|---|---|---|
| simulator, `secret` and `authentic` | Beside a roll they ask the product who is removed, and `roll` checked only who is paired | `roll` also requires that a removal stands if no roll knew of it, and its signer is a member by each | Removals by a device paired since the roll are set aside: 0 of 200, then 6 |
| simulator, `cut` | It read a removal's tips, but not the revisions named below them, which the model takes on trust. It passed over rolls | Those must lie under the tips. A roll may allow only what its signer holds, or an earlier cut allows | A peer's tip above the cut is named: 10 of 200 by `replay`, then 13 by `cut` |
| simulator, `turns` and `erasure` | The owner confirms whatever the product asks about, so a needless wait passed | A device may not ask about a removal that it or the paper key signed | It asks about its own: 0 of 60, then 32 |
| simulator, `false-alarm` | Any two rolls excused the alarm for crossed ones | Two of which neither knew the other | The alarm follows a second roll: 0 of 100, then 1 |
| simulator, `attic` | A piece of a snapshot that the store marks as shed need not go to the attic. That also excused a piece which a snapshot in the attic shares | Such a piece must go there | [A real bug](bugs/L13-a-shared-piece-skips-the-attic.md), put back: 1 of 600, then 7 |
| outside check, `saved` | A removed device's synced edit may end held, unless the remover had read that very value | Nor if the remover showed a head that the author had shown since the edit. A clean record now uses the excuse | A new doctored record |
| `TestThePaperKeyBringsBackARemoverWithNewKeys` | It no longer required that a removed device's acts are not stored | Required again, unless that device has a roll, which is stored whoever brings it | |
| `TestARemovalThatDiedWithItsSignersKeepsAPhoneOut` | It looked at the desktop in the instant at which the phone began to connect | The phone is online while a new password goes round | |
| `TestAHeldAttachmentThatRelease040PurgedIsNotNeededWhileLocked` | The test writes the checkpoint that ends the bug | It first requires that the checkpoint is due | |
| `TestAcrossTheGateOneAtATime` | Nothing was asked of the count of local-only edits after the upgrade | It must not be zero. The old count of exactly one cannot hold, since no earlier release's word counts | |

### Checks from outside the project that were replaced

These ran the real programs or the simulator, and a new rule changes a step of each.

| What it checked | Replacement | Verdict |
|---|---|---|
| A purge is erased beside holes and a dead peer | `purge-waits-for-a-dead-peer-until-it-is-removed` | **Not as strict:** it reached no hole in 20 seeds, and the holes were the bug. `holes-beside-a-dead-peer` is new, and has them |
| A synced edit on an old copy outlives the others' erasing | `synced-on-an-old-copy-beside-unagreed-checkpoints` | Nothing is erased there, and `synced-on-an-old-branch` has other steps. `synced-on-an-old-copy-beside-erased-history` is new, with the same steps |
| A cut's tip is out of reach | `upgrade-cut-tip-out-of-reach` | Stricter: the value is asked for before the removal too |
| A slow remover holds no synced edit | `slow-remover` | The opposite, as exact cuts require. It asks for the warning, and that accepting works |
| An approval, a late renewal or a late puppet applies no edit of the thief's | `approve_renewed_thief.txt`, `late_renewal.txt`, `late_puppet.txt` | As strict: the same steps with `--no-sync`, and exact values on both devices |
| The paper key on the NAS brings the laptop back, without the thief's edit | `roll.txt`, `overrule.txt` | **Not as strict:** neither did both in one command, and the laptop's password was not read. `roll_named.txt` is new, and `roll.txt` reads it |
| Two recoveries raise no alarm that cannot be ended; bundles cross after two new identities | `roll_crossed.txt` | It left out the alarms of one device, and that both edits are confirmed. Both are added |
| A suspended backup holds up no `get` | `TestASuspendedBackupHoldsUpNoOtherCommand` | Stricter, but skipped unless root runs it |

### Looser, and left so

| Check | Change | Verdict |
|---|---|---|
| simulator, `lost-edit`; fleet's checker | An edit that a remover lacked may be held, and no keep is assumed | Exact cuts require it. What the remover had is the model's own account, and the checker is stricter about what may apply |
| simulator, `late-edit` and `replay` | What the owner's devices erased by agreement applies | The rule's stated price. `erasure` checks each such agreement first |
| simulator, `turns` | Nothing is erased beside an absent device | Required. Half the seeds, and both scenarios, then remove it and must erase in four days, not 17 |
| simulator, `attic` | 30 days of the world's time end it too | Sound, since that is the promise. Without it 6 seeds of 600 failed; in the one that was traced 40 days had passed |
| simulator, `erasure` | A newcomer counts its sponsor's removals as confirmed, even if a short welcome left them out | Left. With the welcome alone 1 seed of 900 failed, over a removal that the sponsor had signed. By a reading, a folder that was recovered and then paired again takes what arrives ahead of its old admission for confirmed |
| simulator, `false-alarm` and `purged` | A backdated admission explains `stale`; a purge need not end another record's value | Faults of the model, and both excuses are narrow |
| fleet's checker, `no_loss` | A file that is only late counts under `converged` | The run still fails. Seven cases test the difference |
| outside check, `checkpoints` | It believes `status`, where it counted lost old values | No other sign is left. `TestCheckpointsBoundHistoryAndStrandNobody` counts the stored revisions |
| Five tests of `sync`, two of them expected failures | Deleted or cut: an edit lay only where the device could not reach | That is now a stated limit. New tests require the first sync to bring the password from the further mailboxes |
| `TestThePaperKeyBringsBackARemoverWithNewKeys`, `overruled-where-the-thief-came-first` | The paper key is used on the laptop; the good password shows only once the remover has synced | The roll requires both. **Users lose something:** tried on the NAS, the paper key did not bring back a laptop whose new keys it did not know, in any of 20 chains |
| Tests of a device that waits for approval | A machine that a removed one paired is no longer listed after an earlier release's recovery, nor a late phone on a newcomer | Neither becomes a peer, which is still required |
| Five planted bugs | Only a unit test catches them now | Weaker: no script shows whole devices come to those rules |

### As strict, or gone with their rule

| Change | Why |
|---|---|
| 135 scenarios only gained `old-erasing`, `upgrade` or `confirms`; tests of the repair code switch the old timeout on | Their expectations are unchanged |
| Scenarios that now expect a held edit, a wait, an approval or a third recovery | Each follows a rule's stated price, and asks for the value or the erasing afterwards, or names what is held |
| `trap06-split-pairs` has three mailboxes, not four | An honest fourth would end the split at once. The pairs must still meet, now by a relay alone |
| Tests of measured leads, of `--trust-clock`, of acts that were set aside, of the limit of ten old values, and of what only 49c67af read; seven planted bugs | Their code is gone. The test of a clock's slip, whose rule stays, has only moved |
| Wording, pinned bytes, `set`'s last newline, the proxy's schemes, the purges that a locked device lists | They follow deliberate changes, and are as exact |

With the tighter checks, 300 fresh seeds of each of seven kinds of script were run, and 1,400 more after the change to `attic`. None failed by a tightened check. Three seeds failed by others: one by the shared piece, before its fix;
`--turns` 5051 by `turns`, as at 22f47cc; and default 5212 by `silence`, which was not traced.

**Not done.** The model compared the text of the outside checks with their replacements', and did not run them, nor the project's own outside check after tightening it. It ran 15 of the planted bugs, chiefly those that the new rules had hidden, and all were caught.
It did not check that each of the 135 scenarios still reaches what it did. It read new tests only where they replace an old one, and did not read the renaming and moving of packages.

## The last changes of that round

A model that wrote none of the first five read and ran them. No person has read them.

| Change | Verdict |
|---|---|
| simulator, `attic`: a piece is owed only if the disk had it when the file was written (90b2d5c) | Right: a device cannot put in the attic what it never had. With the shared-piece bug planted, the same 6 seeds of 60 fail under both forms, and none without it. By a reading, a file that is inherited at a new pairing now owes nothing, so this check would not see a piece left out of one |
| `piece-shared-with-a-shed-snapshot`, the test of that bug | Sound, but thin: of the 20 seeds that a race gets, only 11 and 19 catch the plant. A change of timing could hide it from those, and the run of the plants then tries 300 |
| `TestDoctorNamesTheObstacle` expects "check the proxy in HTTPS_PROXY or ALL_PROXY and its password" | As strict: it is the hint's present wording, and still asks for the setting and the password. Compared with the source, and not run |
| The known bug of a restore across `purge --history` became plain tests (e81ad7a) | Stricter: they name what is held and listed, on both devices. The real programs did the same, also on a device paired afterwards |
| The product's [allowance for doubt in any join](bugs/W6-a-join-with-a-lacking-checkpoint-is-disputed.md) | Needed: without it 9 seeds of 50 accuse an honest device, and none with it. Still bounded: allowing it for every checkpoint fails `TestDoubtIsNotDisputedWhereTwoCheckpointsJoin`. It excuses only writes of version 1, but all of those in a record of which one is held. By a reading, a liar could already get that by joining two whole checkpoints |
| `TestCommandsDoWhatTheGuideSays`, after a discard | Seed 259 was the model's fault: discarding a held value also unlists [a held removal of it](bugs/S3-held-names-a-purged-file.md), which has nothing left to remove. The check now excuses just that, and compares IDs where it compared a count. That reader made this change; the next section checks it |

**A plant that a second defence hid.** Once a purge also erased what it names, "accepted purge leaves accepted values as history" changed nothing that its test could see. That test now also looks at the purge's clock, which only makes it stricter.
The line that the plant removes may have become needless; that was not settled. The next section checks this change.

## The fixes of known losses, large vaults and the new paper key

A model that wrote none of these changes read them, and ran what is stated. No person has read them. It found none that excuses a real fault.

### Weaker, and mended

That reader made these mends. Each only adds a demand. The next section checks them.

| Change | What was weak | Now |
|---|---|---|
| The plant "old value under a salvaged one comes back" got a test of stored folders as its catcher | **That test passes with the plant,** and so does the old scenario, in 20 seeds of 20. The run of the plants then credited a test that failed with no plant at all | `upgrade-old-value-under-a-purged-guess` catches it, in 8 seeds of 8. A Go test counts as a catcher only if it passes without the plant, as a script already had to |
| `TestStoriesOfOldErasingLoseNothingByAgreement` expects `given-up` of one story | The excuse is narrow, and its bug is open. But that failure ends the run, so nothing looked at the story's old passwords under agreement | `TestOldValuesOutliveAllWhoErasedByAgreement` tells it to the end. That script fails on the code before old values were salvaged |
| `remove_offline.txt` | It asked for a warning that something is held, and never for the password | The password must be held, and accepting it must bring it back on both devices |
| `TestCommandsDoWhatTheGuideSays`, for seed 259 | Right, but it took the product's word: an idle removal could be listed or not | It must not be. 3,000 seeds pass |

### Looser, and left so

| Change | Verdict |
|---|---|
| `TestCosts`, "six return": five limits rose, by 5% to 19% | **Not as strict,** and a real cost. Measured again over 40 seeds, the fix for running copies takes 76 messages for 66, and 279 kB for 267; signatures, verifications and flushes rose by 2% at most. Their limits rose further only because seed 1 drew worse. The old limits failed 30 of those seeds before the fix, and the new fail 3 after it. One seed of this situation can hide a rise of about a tenth |
| `idle` waits until 30 minutes after the owner's confirmation | Sound: erasing is news. The hour and its budget are unchanged, and other news gets a whole hour to die down. By reading |
| An accepted purge counts as a second discard | Sound: only for a value that the owner had discarded already, at that purge's path. By reading |
| `revived`: an edit beside a held delete | Sound: the deletion must still be listed, as one side of a conflict. By reading |
| `late-edit`: a thief's value in a trashed record's history | Sound: the owner must have written over it, and it must be listed only as replaced, as [the manual](../docs/spec/history.md#gaps-and-holes) has it. The check that no late revision applies is unchanged. By reading |
| A purge over lacked edits ends the ancestors of what it saw | Follows the new rule, and cuts both ways, since those must now be gone. The model takes the product's word that edits are lacked. By reading |
| Four known scripts became scenarios, with 20 seeds for 100 and 40, and one for 5 | Enough: on the code before the fix, 3 and 7 of those 20 fail, and the other two at seed 1 |
| "salvaged value replaces what a thief purged" is caught only by a random seed | Still caught, but a change of the scripts' generator may lose it |

### As strict, or stricter

| Change | Why |
|---|---|
| The clock in `TestAcceptedPurgeErasesWhatWasAcceptedBeforeIt` | Only added, and it catches its plant. It reads a private field, so it shows no harm that an owner would see |
| `crossed-recoveries-beside-a-removal` keeps the newcomer off the servers until it has joined | Only its set-up changed. By reading |
| `TestWhatIsSalvagedFollowsALaterEdit`, `TestFoldersOfRelease050OpenWhole` | Each expects one more old value, exactly |
| Expected failures that became plain tests: the kept guess, a first value under an old snapshot, two purged values, two second `restored` alarms, a thief's new keys | The same demands, or more |
| The export that import would refuse; `TestTerminal`; the fourth release's checkpoint | Moved, extended or split. The hint about `--split` is still asked of the other refusal |
| `TestPurgingAVersionErasesNothingElse` counts the paths that are left | It had begun to fail on nil against an empty list. That reader made this change |

Of the plants whose text or catcher changed, and three beside them, 18 were run. All but the one above were caught.

## Datagrams, batched receipts and the return after an outage

A model that wrote none of these changes read them, and ran what is stated. No person has read them. It found none that excuses a real fault.

### Weaker, and mended

That reader made these mends, and they have had no second reader.

| Change | What was weak | Now |
|---|---|---|
| `TestAPairingFindsTheServerThatWorks` went from 12 relays to 5 | The reason holds: the vault itself uses only five. But a code names four, so only one whole code in five could show the original bug, and a run would miss it one time in three. With the fix's three parts taken out in turn, it failed for the two that look further, and **passed** without the one that names working servers | The first code of each form is drawn until the live relay ranks last. It fails without any one of the three |
| `TestAnOutageIsWaitedOutCheaplyAndEndsWithoutHandshakes` allowed one handshake, for none | The reason holds, but nothing checked it. Of 30 seeds, 20 make no handshake, 8 one and 2 two | All 30 run. Each handshake needs a try that was lost in the outage's last 1.5 s, and two are the most |

### Looser, and left so

| Change | Verdict |
|---|---|
| The courier's `TestRandomFaults` went from 3,000 seeds to 200, in a commit about something else | It hides nothing: all 3,000 pass, in 81 s on a busy machine |
| `TestCosts`, "six return, overloaded", holds the mean of six seeds to the limits that seed 1 had | Sound: by its author's figures single seeds passed the limit before the change too, and the mean fell. The 30 s must now hold in all six. One seed's cost can rise unseen. By reading |
| `TestModesContactNothingElse` lets `--servers-only` send UDP | It follows the design, and only to the servers' own port. `--tcp-only` has the old rule. By reading |
| A small fleet on one machine warms up for 64 ms for each device on a core, and not 25 | No check changed. But its devices start better prepared, so such runs do not compare with earlier ones. By reading |
| `TestScenariosWithDatagrams` leaves out the long scenarios | They still run over TCP. By reading |
| simulator, `attic`: under `setup aside`, erased history may be in a file that was written earlier | Sound: the paper key must still open it on that disk, after that step's deletions. But the check counts the 30 days from the file's writing, so it would not see them fail to begin anew at the erasure. By reading |
| An outside check of codes that name only dead servers can no longer set itself up | Right: it searches for such a code, and its author saw none in 299. The pairing test above stands in for it |

### As strict, or stricter

| Change | Why |
|---|---|
| Three tests of the mailbox, and the check after a power cut, no longer see a head by repeating its check-in | They ask for it by an older counter or a read. On a full disk, the other slot, both marks and the first part must still come. By reading |
| `TestABoxThatDisagreesWithItsIndexIsDiscardedAlone` also drops the copy in memory | Otherwise nothing would read the damage. Its demands are unchanged. By reading |
| `TestOnlyACompleteDepositThatWasReadSparesAnother` | The peer now really speaks, and a new test has both orders of arrival. By reading |
| `serve.txtar`; the reflector's two tests; the datagrams' vectors | The same refusals and packets, with more addresses. The vectors follow a deliberate change to a format that no release has had. By reading |
| The last section's four mends, and its count of paths | Each only adds a demand, or is as exact. Its new scenario was run, and catches the plant |
| `trap06-split-pairs`: the standby relay lies too, until nobody calls there | It still reaches what it did: in 3 seeds of 3 the pairs were apart an hour later, and met after about six. Its old set-up is a scenario of its own, with 30 s for 13 hours |
| The page's actions take a version; the mailbox's load has two more phases; a test of findings moved | They follow deliberate changes, and are as exact. By reading |
| The plant "erased on a timeout" goes by the checkpoint's arrival | Run, and caught by `erasure` after seven days |
| The plants "snapshot taken to have seen nothing" and "piece reused although it has changed", rewritten | The same faults as before. Both were run and caught, the second by seed 9 and no longer by seed 1 |

## Crowds, reach, fair shares and the new packages

A model that wrote none of the changes after aced9cc9 read them, and ran what is stated. No person has read them.
Two loosened tests hid faults of cost, which now have files. It found none that hid a loss or a wrong answer.
The five workloads of 20,000 devices are byte for byte those of 22f47cc, and `lab/checker` only gained lines.

### Weaker, and mended

That reader made these mends, and they have had no second reader.

| Change | What was weak | Now |
|---|---|---|
| `vault-moves-before-the-cap` got a `sync` | It hid [a fault](bugs/spare-servers-stay-in-use-after-a-return.md): in 1 seed of 120 a device still used spare servers two hours later | The `sync` is gone. A commoner case is an expected failure |
| `TestIdleCostsOfTheOuterMailboxes` bounds only what the visits add | Its first form, the budget of 180 kB, had failed, and [that miss](bugs/idle-budget-is-missed-while-a-peer-is-away.md) had no test | Four cases hold the budget. Two are expected failures, with a ceiling |
| The expected failure `standby-joins-the-crowd` was removed | It still fails, in 20 seeds of 20: its demand was given up, for the promise of 30 s. Even in a crowd, standby waits 12 to 22 s and not its 25. `TestInACrowdEditsGoFirst`, in its place, listed no server for standby | That test also runs with nine servers, at the same two handshakes: 1.6, and 5.3 without the rest |
| `drawer-device-makes-few-visits` allows a visit at each `sync` in the first week | The old rule let `sync` succeed with an old password, so it was wrong. But nothing bounded the new cost | `TestWhatShortVisitsCost` does: 20 kB by datagram, 36 on TCP, and no write |
| simulator, `turns`: a sponsor that turns out to be removed need not erase | The reason holds, but the check then ended for the other devices too | It begins again with another sponsor, if one is left. 120 random seeds never needed the excuse |
| The lab's liar counts no forged Packet of over 256 bytes for a lease | A lease does carry some, of up to 1,180 bytes. A fleet no longer owes those a log entry, and their entries can make up for missing ones. The shortfall that led to this was not traced | `forged-packets-by-lease-are-logged` fails if a device drops them in silence. The fleet's check stays looser |
| `lying-mailboxes-without-relays` | It still gave a conviction six hours, for a bug that has been fixed | 30 s again: 60 seeds of 60 on each transport |

### Looser, and left so

| Change | Verdict |
|---|---|
| [The crowds' bug](bugs/H8-crowds-miss-the-deadlines.md) is marked fixed | That rests on two full runs of `offline-week` and one of `stale-mailbox`, which this reader did not repeat. `return-16` on one core had 0 to 830 violations, so the margin is under two. No test in CI would see a missed deadline |
| simulator, `revived`: an edit has settled the conflict with a delete that was held | Sound: that edit's author must have shown the conflict, and had the delete. Its scenario fails by the old check |
| simulator, `late-edit`: history under `PATH~ID` | Sound: the value must be listed as replaced, and as nothing else in any of those records. By reading |
| simulator, `lost-edit`: a late purge that the owner accepts | Sound: only the script's own `accept` of that purge counts. By reading |
| `TestScenariosWithDatagrams` gives `silent-relay` no extra time | Stricter, but the scenario passes by its seed: 21 of 40 miss its 200 ms on TCP, as 20 do at 22f47cc. One takes over 1 s, and none over 3. With all servers equally near, all pass |
| `TestAStormWithLightDevices` went from 12 s to 18 | It passed once at 12 too. Light devices now stand still while a run settles, so real ones settle without their load |
| `fleet-breach-day` and `fleet-servers-die` were made lighter after they collapsed in the warm-up | Two thirds of the light vaults have no relay, and 2% have no UDP, for 3%. `fleet-breach-day` also lost its `split_view` relay. **A pass now says nothing of their first forms.** `fleet-silent-servers` has 17.5% of its relays offline, for 23%, and 25% of its mailboxes, for 22.5%. By reading |
| A fleet's device reads `History` after an unlock, and has a loopback address of its own | No check changed. The merge now counts as the lab's time, so costs do not quite compare with earlier runs. By reading |
| `TestGreedyNeighboursLeaveMemoryForATransfer` wants 64 KiB at the greedy address, for 256; a cut queue of datagrams grows back at another pace | Both tests are new, and follow deliberate changes. By reading |

### As strict, or stricter

| Change | Why |
|---|---|
| The moves to new packages | Only two names of tests are gone, both renamed with their rule. A script compared the numbers, comparisons and assertions of each test function across ten moves, and showed no loosening |
| `TestScenarios`, in five packages | Seed 1 and the four parts make the same 20 or 150 seeds. CI does not use `-short` |
| `TestUnreadEventsMergeAndNeverBlock` moved to the feed | It lost the library's choice of topics. `TestUnreadEventsMergeByKindAndByFinding` now has that, and fails if all findings merge |
| `TestABusyAddressLeavesOthersTheirShareOfTheRate`; `TestAPeerIsFoundAtAnyRankThatItUses`; the model's `erasure` | Stricter. By reading |

### Changes that had no test, or whose test had not been seen to fail

Each was taken out or broken, and the tests near it were run.

| Change | Result |
|---|---|
| Sockets that are kept; tickets written over their file; `Share` waits for work that has begun; receipts without reflection; the cached server list; the cached key of an edit | An existing test failed for each |
| A listener's backlog; `ConnectAndSync` stays connected; nothing is said to an empty channel; no further mailbox opens as a handshake ends | Each has a new test, which failed |
| No step for a failed redial; the dial ahead of a mailbox's trial; the staggered look at mailboxes | **No test failed, and none was added.** In the cases tried, the second gained 0.7 s of 47, and the others moved no count |
| `ConnectAndSync` takes one round; `Share` waits for no helper that has yet to begin; stacks and timer slack | Not tried |

### The last changes, up to 0ba86d70

All by reading.

| Change | Verdict |
|---|---|
| `sharing.txt` gives the daemon its peer's address | The `sync` must still succeed through the daemon that took over. **But a direct link can now bring that about,** so the script no longer needs the stopped servers to be found again |
| `announcements.txt` has one more `sync` | The same demands. It avoids an exit code of 7 that errs towards caution |
| `TestDamageThatOnlyACompactionMeetsIsHealedUnderLoad` holds back its own flushes | The same demands. It was the test's own flush that held the lock. Whether real writes can reach that stall was not tried |
| `silent-relays-at-any-distance` | New, and no loosening. Despite its name it bounds the distance to 10 ms; by its author's count, 5 seeds of 20 fail at 20 |
| `TestPairingOutlastsVisitors` failed after a fix to `audit` | The product was mended, and not the test. [The case that this leaves](bugs/audit-trusts-the-removers-clock.md), an edit under a fast clock, has no test |
| The scheduler's six packages | The same script showed no change in any test function |

## A kill that came too late

`TestAMoveThatIsCutShortLosesNothing` once ended its sweep at the first fault: the command had succeeded. Delaying the kill by two seconds gives the same failure.
The sweep now ends only at a run in which no kill was sent, so it covers more faults. So does that of `TestFollowingThatIsCutShortLosesNothing`.
A second model found that the first mend no longer held a success after a late kill to having moved. It is now held to that, as before.

## The last changes before 0.6.0

A model that wrote none of them read the changes from 9b685fe to df7af99, and those left unread above. No person has read them. It found none that hides a fault, and changed no check.

| Change | Verdict |
|---|---|
| checker, `fork_flagged`, timed in the app's queue (481e45f) | Sound. Three faults were planted in real devices: no flag, a flag 0.3 s late, and one about the wrong device. They gave 168, 137 and 165 violations, and the plain build none. The old 5 s allowed the second. **Looser in one way:** a flag that reaches the queue need never be read, so only the library's tests would see one lost to a slow reader |
| checker, a log entry for each forgery that arrives (1ae3792) | Stricter for all that arrives: by device and server, with no margin. **Looser:** what the courier discards is owed no entry, and if fingerprints stopped matching, only one entry for each lie would be. By reading |
| `TestARemovalOfVersionOneExposesNoLaterPassword` also wants three passwords as "may be known" | Follows the new rule, and is as exact. The later password must still be absent. By reading |
| The newcomer's `audit` is no longer an expected failure | As exact, but it had only right clocks, and [wrong ones still hid the password](bugs/audit-on-a-newcomer-goes-by-dates.md) |
| `known/recovery-on-a-slow-link-arrives-late` gave way to two directed scenarios | Sound. Its script was run with 600 seeds: only 165 fails, for the other cause that the bug's file gives. CI no longer runs that seed |
| A move's comparison reads `WholeHistory` | Stricter. By reading |
| Light devices hand an edit to their peers where the run leaves the relays out | No check changed. **"Behind at the end" says nothing of such edits,** and does not compare with earlier runs. By reading |
| Light devices begin with a ticket whose last datagram was answered | No check changed, but every one of them then spares its mailboxes, which is that rule's best case. By its author's account |
| A lab device takes edits until it is really killed | No check changed, and more edits are judged. By reading |
| The renames and the split of seven packages | A script listed every changed token in tests, scenarios and the lab. No limit or assertion changed |
| The sweep past a late kill (682fcb6, 9b685fe) | Stricter: a success must have moved, and only a run with no kill ends the sweep. By reading |
| The mends under "Crowds, reach, fair shares and the new packages" (b599e85, 10f7b2d) | In the simulator each only adds a demand, or takes away a help. By reading |

## Planted bugs, after marks in removals and standby at home

These changes have had no second reader.

- The removal that states no tips now also has no marks, which had made up for them. It lacks the same field as before.
- No script was seen to catch a visit home every 600 hours any more, since standby brings the news first. A script that started a device when its visit was due did not either. `TestHomeIsVisitedEverySixHours` catches it, and checks only the timer.
- With copies kept in one slot, `copies-far-apart` no longer fails: it had not ended after two minutes. `TestOnlyACopyThatRunsAtOnceTakesAnotherSlot` is tried first.

## A follower drops no value

These follow from [the rule](what-a-follower-brings.md).

- `TestPurgesThatCrossAMove` wanted a record that the mover had purged to stay out. It now wants that held, and not shown.
- In `lab/edits`, a follower that lacks one of the mover's purges or discards first syncs with the vault that was left. The model so judges fewer crossings. `TestAFollowerDropsNoValueAndMakesNoneCurrent` takes those.

A second reader, a model, finds the first as exact as before, for a weaker rule: the purged password is in the new vault until it is discarded. The second is **looser**, and stands.
The new test checks that no value is dropped or made current, but not what accepting them gives. The tests of clients only gained cases.

## Keeps that a device knows to be false

A device now [refuses such a keep](bugs/a-locked-devices-keep-applies-held-edits.md). These changes have had a [second reading](#a-second-reading-false-keeps-holes-and-restores).

- `TestLockedThiefsJunkIsBoundedAndKeepsNobodyApart`, `TestKeepSignedInAdvanceKeepsNothing`, `TestTheAlarmReturnsWhenTheKeepOfTheRestStopsApplying` and the helper `removeFromADrawerAfter` need one stored. Their receiver is now one that cannot judge it.
- In `TestALockedDeviceCannotMakeAHeldEditApply` the owner lets the keep in. `TestALockedDeviceCannotExtendAnEarlierReleasesCut` now demands that it is refused.
- `TestALateEditIsHeldUnderAnAgreedCheckpointToo` was expected to fail. The tests that replace it demand [a doubt on every device](bugs/a-late-edit-stays-under-an-agreed-checkpoint.md), and not that the edit is held.
- The simulator's `false-alarm` allowed the alarm for edits past a cut only on a device that had erased them. All devices now raise it, so it is allowed wherever the removals alone would hold an edit that any device erased by agreement, also before a roll that marks it.
- `TestOldValuesOutliveAllWhoErasedByAgreement` needs holes, which its story no longer makes. It now adds a later device that never speaks.

## Checkpoints that leave out holes

The simulator's `given-up` counted a hole anywhere among a checkpoint's ancestors. It now counts those in its set, which is what a checkpoint stands for and erases, and what the model's own account of omitted edits already went by.
The two differ only for [a checkpoint that leaves holes out](bugs/S3-erasing-waits-for-a-peer-or-a-key.md), which none did before. This has had a [second reading](#a-second-reading-false-keeps-holes-and-restores).

## A test of closing

`TestEveryCarrierDeliversBeforeClose` no longer needs 1 MiB to leave [within half a second](bugs/a-test-of-closing-timed-the-machine.md).

## Shed dials, and a second copy of an attachment

- `TestMailboxesThatDropMostDatagramsAreSeldomDialled` was expected to fail. It is now `...SeldomConnectedTo`, with the same loss, seeds and limit of 60. Its servers [shed dials](shedding-dials.md), and it counts handshakes (53) where it counted dials. That is looser: the dials, most of which are now turned away, are still over the limit.
- One case of `TestAttachmentsRestBeforeTheNextMailbox` demanded that a sync rests after its first copy, which was [the bug](bugs/a-slow-attachment-is-left-in-one-mailbox.md). It demands that rest of a daemon, and a new case demands none of a sync.

## A doubt outlasts new keys

`TestARenewalEndsTheDoubtOfATwinThatIsAhead` and `restored_until_gone_keys_are_removed.txt` wanted no doubt after a sole device that lacked an edit had renewed. That was [the fault](bugs/new-keys-or-a-newcomer-end-a-sole-devices-doubt.md). Both now want `lost`, and no doubt once it is acknowledged.

## Visits for a device in a drawer, and two set-ups

These have had a [second reading](#a-second-reading-earlier-keys-dials-and-visits).

- `TestWhatAVisitIsFor`, `TestADrawerDeviceCostsFewVisits` and `drawer-device-makes-few-visits` demanded the six-hour pace that [was the bug](bugs/a-silent-week-slows-the-outer-mailboxes.md). They now allow an hourly visit, which is looser. Their planted bug is now a visit with each sync.
- `known/dropped-notice` froze its mailbox, which then never stored the deposit. The mailbox now hides it from the reader.
- `afterAThiefsRenewals` now has the laptop sync. `TestANewcomerPassesOnWordOfAThiefsNewKeys` failed once under load: nothing had made the laptop read the thief's deposits before it closed, and the newcomer then [rightly doubts](bugs/a-thief-poses-as-a-stranger.md). A slow dial to the mailbox gave the same message.

## A second reading: records, closing and three planted bugs

A model that wrote none of them read these changes. It ran none.

- **`TestEveryCarrierDeliversBeforeClose`** is as strict about delivery. It no longer shows that half a second is enough on a quiet machine, which nothing promises.
- **The records' unit tests** (9731265d, b49793a6) are as strict, but for `wantOnlyStubs`. That allows a record of stubs after a purge where nothing was allowed, and does not look inside it. `TestAnUntoldPurgeIsNotListedUnderTheCheckpointsAuthor` now wants that author with the flag `Untold`, so it rests on clients heeding the flag.
- **`lab/edits`** is stricter in judging held discards and a restore's old values. It is looser in three ways. `staysOld` asks the product whether a value is offered. A discard that makes a record vanish is taken to have discarded all its reserves, so a record that vanishes wrongly then passes. And `unsettled`, which 9731265d added, was narrowed by b49793a6 to discarded values.
- **The planted bugs after marks and standby.** `maxStated = 0` is a larger fault than the one before, so the loss of tips alone is no longer shown to be caught. The other two plants are unchanged. Their catchers check the rule, and no longer its effect on devices.

## Records

See [the stubs of a purge](a-purge-leaves-stubs.md#changed-tests), [the model](bugs/rare-scripts-that-the-model-rejects.md) and [an untold purge](bugs/an-untold-purge-is-listed-under-another-device.md).
`TestKnownBugs` in `lab/edits` now runs on bare stores, since one of its scripts fails only there.

## A second reading: false keeps, holes and restores

A model that wrote none of these changes read their diffs, and ran no experiment on them.

| Change | Verdict |
|---|---|
| The four tests whose receiver cannot judge a keep, and `TestOldValuesOutliveAllWhoErasedByAgreement` | As strict. Only the set-up changed |
| The two tests of a locked device's keep | One is as strict, and the other was an expected failure |
| `TestALateEditIsHeldUnderAnAgreedCheckpointToo` is gone | **A lesser aim:** no test asks any more that the edit be held. `late-edit` is stricter |
| `false-alarm` accepts `past-cut` if any device has erased such an edit | Wider than the device's own erasure, as it must be now that all raise it |
| `given-up` goes by a checkpoint's set | Narrower, but the model derives that set itself |
| `authentic` lets a folder store revisions of its earlier keys | **Looser,** since the product now reads those back. It has no limit in time. Acts of membership stay barred |
| `TestAnEarlierKeyIsKeptUntilEveryPeerHasHeard` first marks the old slots read | The same assertions, after one more condition |
| Two tests of kept files pass their days one by one | As strict. One also checks that a jump of the clock ends nothing |

## Given-up attachments, and kept devices

These have had a [second reading](#a-second-reading-earlier-keys-dials-and-visits).

- `TestABackupAndItsCheckAgreeAboutALostAttachment` was expected to fail, and wanted a backup to be short whenever its check warns. The manual says that a given-up attachment does not make it so. The test now compares the doubts of both, and `backup_incomplete.txt` wants the warning.
- `TestTerminalKeepsAQuestionOnTheScreenAndChecksTheSigner` answers one more question.

## A second reading: earlier keys, dials and visits

A model that wrote none of these changes read them. It made the mends in the last column, and those have had no second reader.

| Change | Verdict | Mend |
|---|---|---|
| `authentic` lets a folder store revisions of its earlier keys (2be3c2a2) | **Looser,** and by more than the fix needs | Only the folder that had those keys, while it is not removed, for seven days. A reading that lasts longer was planted, and caught. The check does not know which deposit was shown first; a new scenario covers that |
| `TestAnEarlierKeyIsKeptUntilEveryPeerHasHeard` first marks the old slots read | Looser: nothing demanded that the key goes if they are never read | A new test does |
| Two tests of kept files pass their days one by one | As strict, for a rule that counts days of use | |
| `TestSuchAPartIsWarnedOfThoughNoPeerThatWasHeardHasTheRest` (9e43b370) | Stricter: it was expected to fail | |
| `false-alarm` accepts `past-cut` on every device (c95825db) | **Looser.** That much is needed, but it also accepts the alarm after an honest recovery from an old copy, which only a unit test forbids | |
| `...SeldomConnectedTo` counts handshakes | **Looser:** 300 paths make 200 dials, where 60 were the aim. Its servers always shed, which is the best case | At most 210 dials |
| `TestAttachmentsRestBeforeTheNextMailbox` | As strict for a daemon | |
| Visits for a device in a drawer | **Looser,** as the fix needs. The unit tests are still exact. The scenario forbade a visit for only half of the hour | 50 minutes |
| `known/dropped-notice`, `afterAThiefsRenewals` | The same assertions. The second no longer covers a pairing before the laptop has synced | |
| A doubt outlasts new keys | Stricter | |
| `TestABackupAndItsCheckAgreeAboutALostAttachment` | Exact in both cases, for **a lesser aim:** the command warns of a given-up attachment, but the library's `Backup` returns nil, and only `Status` tells | |
| `TestTerminalKeepsAQuestionOnTheScreenAndChecksTheSigner` | Stricter | |

**What a thief gains from the reading of old slots.** In the simulator his edit is held, his removal is not taken, and no edit becomes synced. By reading, his lists and checkpoints have no effect, and his evidence needs the mailbox's own receipts.
Release 0.6.0 held such an edit only if a peer that had not heard passed it on (20 runs of 20, and 0 of 8 without one). Now the renewed device stores it on the removed key's word alone.
He has until each mailbox is first read, and at most seven days. So the second promise holds of what has effect, and is narrower in what is stored.

**The idle budget** is promised while all devices are online, and that case is unchanged. [Its known excess](bugs/idle-budget-is-missed-while-a-peer-is-away.md) beside a device in a drawer measures 203 kB an hour, as was recorded before the visits became hourly. The limits of `TestIdleCostsOfTheOuterMailboxes` have not changed.

## The paper key in a locked daemon

`TestALockedDaemonKeepsNoPaperKey` first passed without its fix, since a lock's collection hid the fault. It now looks at once, and failed 10 of 10 times without the fix. This has had no second reader.

## A recovery from before a purge

`TestARecoveryFromBeforeAPurgeBringsNoRecordBack` failed on the commit that added it, and on 9594ac0c. It wanted an edit from after the backup to apply, but [such edits are held](a-purge-after-the-backup.md). It now wants that edit held, and accepts it before the same checks. This has had no second reader.

## Going on without a refill

`restored_offline.txt` and `restored_sponsor_offline.txt` wanted no doubt after `--no-sync`, or after a newcomer had removed the awaited peer. That [let a backup replace a fuller one](bugs/renew-with-a-peer-away-ends-the-doubt.md). They now want `lost`, and that `forks ack` ends it with no network. This has had no second reader.

## A nearly full server's shedding

`TestOnlyAnOverloadedServerShedsAndOnlyDialsThatCanWait` wanted a nearly full server to shed a lone dial, which was [a bug](bugs/an-idle-server-sheds-a-lone-dial.md). That case now follows a crowd's dials, with the same checks. This has had no second reader.

## Two connections of an online device

`TestAnOnlineDeviceHoldsTwoConnections` gave standby 30 s, though [a busy device may put it off for longer](bugs/a-test-of-connections-waited-for-standby.md). It now syncs before the same checks, so it no longer shows that standby starts by itself. This has had no second reader.
## Six changes to the model of commands

They are the last six rows of [its table](bugs/rare-scripts-that-the-model-rejects.md). The last is looser: a purged old value may return while its purge is held. Five have a script in `mended.txt` whose name begins with "model".
`TestASettledAddressGetsNothingOfTheOtherSiteAfterAPurgeOfHistory` wanted the purge to succeed and leak nothing, and was expected to fail. It now wants a refusal. None of this has had a second reader.

The change that made `restored_offline.txt` and `restored_sponsor_offline.txt` expect `lost` was undone with its fix.

## A second reading: limits, restores, crossings and the virtual clock

A model that wrote none of these changes read them, from 9a759ccc on. It made the mends in the last column, and those have had no second reader.
Each fault in that column was planted, and the check missed it before its mend. A verdict with no mend is by reading alone. The page's tests, the store's and the importers' outputs were only skimmed.

| Change | Verdict | Mend |
|---|---|---|
| `authentic` lets earlier keys' slots be read until the store's age passes a week | **Looser,** and by the product's own count | The model's count. With an age that stands still, 3 seeds of 3 now fail this check. The scenario's last line was left out for that run |
| `false-alarm` allows `recovered-short` after any recovery that had a doubt | **Looser** than it must be | Only if the doubted peer is out. An alarm beside a peer that is kept fails 5 seeds of 20 |
| It allows `unrefilled` once the product has said that its sponsor was restored | **Looser,** on the product's word | The device must descend from a restored one. Taking any restored peer for a sponsor fails 3 seeds of 3 |
| `upgrade-rejoin-with-an-erased-purge` purges again, where it accepted | **Looser:** its last line could no longer fail | The purge must be held first. Handing over no purge fails 3 seeds of 3 |
| The model of commands accepts no purge | Right for the new rule, but **looser:** nothing missed a follower's purge that was dropped | It must be held. Bringing none fails 27 scripts |
| Its random moves wait | **Looser:** no usual seed crossed an unconfirmed command. The fixed scripts still do | The 300 seeds also run with no wait |
| It takes a refusal as unconfirmed on the product's word | **Looser,** and stands. The wait must end after a sync, and a missing refusal fails | |
| Its `recover` removes the device that it replaces | **Looser,** as the wait needs: no script keeps both | |
| Twelve of its known scripts are now mended ones | They pass whether or not the move waits, but most only because a command is now refused | |
| It takes no equal held value for a reserve | **Looser:** three scripts passed with no change to the product. It stands, since a reserve that was not listed was not accepted, and its value must still be held or in the history | |
| Its discard ends fewer values, and its undo may put back equal ones | The first is stricter. The second cuts both ways | |
| No test drafts the acceptance of a purge any more | **Narrower:** earlier releases stored those, and the merge still reads them | |
| `false-alarm` allows `forgotten-removal`, and a short newcomer after a restore | Looser for new alarms, by the model's own facts | |
| `fork` owes no second flag beside two removals | **Looser,** and stands. The first flag is still owed, and so is any that a stated row shows. It rests on one traced seed | |
| The checker's `stale` goes by recorded withdrawals | **Looser** for a device that neither withdraws nor claims to be current, but its warning then still stands. The fleet's recording has no test | |
| The simulator's old purge carries a blind write | Set-up. It no longer has the very bytes of those releases; their stored folders do | |
| `accepted-late-purge`, and tests that accepted a purge and now repeat it | As strict for the new rule. `TestASecondFollowerHoldsWhatARepeatedPurgeHadNotSeen` has **a lesser aim:** the value returns as held | |
| Wishes that became tests of a limit's safe side | **A lesser aim** in each. Two `upgraded-` scenarios demand only the alarm, and do not settle | Six are open bugs again, and expected to fail. Each entry in [bugs](bugs/) gives its verdict |
| The test of a lost genesis or admission wants an export | A lesser aim, and stricter in it. The bug stays open, with a test of the seal only | |
| Stored folders of later releases may show more edits as local-only | **Looser,** as the gate needs. The next test wants none after a sync | |
| The upgrade tests allow 0.7.0 two doubts in every export | **Looser** than needed, but only of the earlier program | |
| The gate's pinned hash, receipts, versions, and the removal beside an earlier release | As strict, for the new gate | |
| An expired deposit, `past-cut` after a recovery, `lost` after `--no-sync`, the remedy of a restore | As strict: each names its doubt exactly | |
| An earlier key's week also moves the store's age | The same assertions | |
| `--any-signer`, `--keep`, `vouched`, the answered notice and `devices approve` in transcripts | Set-up. `backup_signer.txt` is stricter | |
| A thief's machine is out or in doubt | A lesser aim, and exact | |
| Masks, the extension's version, git's helpers, exact CSV | Stricter | |
| Git's copy beside a purge of the history | As strict. One test takes either outcome of the purge, and two others demand the refusal | |
| A saved password's remnant in the browser's host | Stricter, but it waits for the remnant to go, and no code was changed for that bug | |
| The flag before the answer, a burst's pushes, a wake's deadline, a mailbox that is back, dead connections | As strict or stricter | |
| A reader beside a writer that works in runs of four | The same assertions on 200 edits. No fault has been planted to show that they still overlap | |
| The library's tests use a network in memory | **Narrower:** only a few still use real sockets | |
| The page's tests in two browsers | As strict in Firefox, but new keys after a catching up are no longer driven | |
| Rebuilt records also draw further addresses, and one test leaves `url2` out of its comparison | Stricter. It had never drawn that field | |

## A folder that is paired again may read its old slots

The simulator's check `authentic` let a folder store a removed device's revision if that device was its own earlier keys, the revision was of a kind that bears on no membership, and the new keys were under a week old. That now also holds for the keys that the folder had before it was paired again.
So it is **looser** by exactly what [that fix](bugs/a-rejoined-folder-does-not-read-its-old-slot.md) does. `replay`, `late-edit` and `hand-over` are unchanged, and still require that such an edit is held.

Another model read this. For a week it lets the folder store anything that its earlier keys have signed, also what a thief signs after it was paired again.
[A rule that allows only earlier revisions](../lab/trials/the-checker-allows-only-revisions-from-before-a-rejoining.patch) passed the scenarios and 200 seeds, but is wrong: a thief who writes the slot before it is first read leaves what a restored folder would have, and the product holds that. So **the check stays looser**.
Two scenarios now demand what it cannot: `a-rejoined-folder-holds-what-a-thief-left-first` and `a-rejoined-folder-takes-nothing-that-a-thief-leaves-later`.

## Further addresses in the tests of rebuilt records

Another model read these two changes again, and planted one fault: a choice between sites drops the winner's own `url2` too. Its mend has had no second reader.

| Change | Verdict | Mend |
|---|---|---|
| `TestNoRebuildGivesASiteAnothersValue` draws `url2` and patterns, and asks for their pages | Stricter, and stands. Each earlier field is now drawn one time in six, not four | |
| `TestARebuiltRecordKeepsTheShownSitesOwnLogin` draws them too, but leaves `url2` out of its comparison | As strict for the earlier fields, but **blind** to the new one: both tests passed with the fault | The shown site's own `url2` must still get its password. The fault now fails at the first script |

**A planted bug was no longer caught.** With the visit to all of home's mailboxes taken out, `recovery-past-lying-servers` still passed: a device now reads its earlier keys' slots there even with no peer left.
That scenario stays. The planted bug now belongs to a twin that recovers from a file, which has no such keys. It fails 5 seeds of 8 with the bug, and none of 60 without. This had no second reader.

## Imports after a purge, and a file's rules

The last is in `internal/app/browser`, and the others in `internal/vault/records/transfer`.
Another model read them, and finds the last three as strict or stricter. The first is weaker, and must be: its two wishes contradict each other, which is [the limit](bugs/an-import-cannot-tell-a-purged-password-from-a-new-one.md).
It had also lost a case, an unchanged item that an earlier release had imported. That is back, and a second purge must now erase whatever the import has brought.

| Test | Was | Is |
|---|---|---|
| `TestAPurgedPasswordStaysOutIfNoDateShowsItToBeNew`, and two expected failures that wanted a purged value out | A value that no date places is left out, which also drops a new one | `TestAValueThatMayBePurgedOrNewIsKeptAsAConflict` wants it kept, with ours current and a warning. **Weaker** for a purged value, which is now a limit |
| `TestAnExportSeenInTheTrashIsNotLeftOutInSilence` | One of its two stories wanted only a warning | `TestAnExportThatWasOnlySeenIsNotTakenForPurged` wants the value stored in both |
| `TestAFilesPasswordIsOfferedOnlyWhereItsOwnRulesAllow` | A page that the file's rule excludes gets our password | It gets none |
| `TestAPageCanGoBackToTheNameThatItWasGiven` | A page's two updates end in [a conflict](bugs/two-updates-from-the-browser-conflict.md) | Each in turn is the only login |

## Keeps that carry proof

Another model read these. The second row is as strict. The first had lost its control, a device that was never restored and refuses the keep; that is back.

| Test | Change | Why |
|---|---|---|
| `TestAFalseKeepThatARestoredDeviceTakesIsInDoubtEverywhere` | Replaced by `TestARestoredDeviceAndANewcomerRefuseAKeepWithoutProof`. Its check of the doubt moved to `TestAFalseKeepPastARenewalIsRefusedOrInDoubtEverywhere` | Its keep is now refused, as it wished |
| `TestLockedThiefsJunkIsBoundedAndKeepsNobodyApart`, `TestKeepSignedInAdvanceKeepsNothing` | The stolen device has signed the removal that its keeps answer | Both need a false keep to be stored, and one for another's removal no longer is |

## The page on a phone

Each follows [a change of the page](page-on-a-phone.md), and none had failed for a fault.
Another model read them without running a browser, and finds them as strict for what they had covered. No script calls `writeText` now. The editor of a bare note is new, and no test gives it mixed line ends.
A third model compared each with its earlier text, and agrees.

| Test | Change | Why |
|---|---|---|
| `TestBrowsingGivesOnePageOfAShelf` | Is `TestBrowsingGivesAWindowOnAShelf`, with twice the cases | The list goes by name, 80 rows at a time |
| `getBackToTheListOnAPhone` | Is `goBackStepByStep` and `getBackFromAnErasedRecord` | Back undoes one step |
| Steps that edit hidden notes, and `TestTheEditorSavesNoLineEndThatWasNotMeant` | Their record is a login | A bare note's editor uncovers it at once |
| `TestAKeyActsOnTheRowThatHasTheFocus` | It watches `clipboard.write`, not `writeText` | The page now calls that |
| `TestADialogActsOnlyOnWhatItShowed` | It waits for "The trash is empty" | The words changed |

## Dead mailboxes

Another model read the first row. It allows the earlier try, as the fix means it to, and after that is as strict, with nine steps of the clock for three. A third model read both. It agrees on the first. The second had dropped its check of a return with no crowd, which is back. It also narrows the bug: a mailbox that takes a handshake may still rest for 22 s.

| Test | Change | Why |
|---|---|---|
| `outage-brings-no-outer-visits` | The one try of the outer mailboxes must be over by 75 s, and none may follow in the next 200 s. It had to come between 75 s and 195 s | That wait [broke the fifth promise](bugs/six-dead-mailboxes-cut-a-vault-off-for-minutes.md). `six-dead-mailboxes-and-no-relay` holds that the try is made |
| `TestMailboxesAreBackSoonAfterAnOutage` | Its mailboxes open by datagram, within 6 s and not 20. One that takes a handshake must still rest | [The fix](bugs/mailboxes-are-back-late-after-an-outage.md) spares a crowd's handshakes |

## Gateways

This has had no second reader.

| Test | Change | Why |
|---|---|---|
| `TestTheCapIsAnnouncedBehindAProxy` | It wants a ticket in the Welcome, where it wanted none | A client behind a proxy can now use one, [through a gateway](gateways.md) |

## The large folder's names

`replicatest.LargeFolder` needs a move that passes one page, and gave its records names of 200 equal letters. Those now compress, so twenty tests stopped at their own check, "the edit fits one page". The names are now 215 characters of hashes. No assertion or limit changed.

## A stored restore that crossed a purge

The story `restore` of release 0.5.0 expected two values in `held`. [They now join the history](reserves-only-join-the-history.md), so it expects nothing held. A second reader, a model, found that merely looking for the two there was looser, so the record's whole history is now compared.

## A broken line that rested on a bug

`upgraded-with-a-broken-line-asks-the-owner` needs a purge that erases the edit between two values. Its purge had not seen that edit, and erased it only by [a bug](bugs/a-purge-by-a-clock-erases-what-it-never-saw.md).
With that fixed, the line stayed whole, and all five values were in the history. The purging device now sees the edit first. The expectations are the same, and hold in 12 seeds. A second reader, a model, found it as strict.

## A virtual clock beside a real watch

`webdevice`'s tests hung once a device began to watch the machine's addresses, since a virtual clock waits for that socket. They now use fixed addresses, as those in `test` do. No assertion changed. It has had no second reader.

## Two edits in one step

`muster-with-slow-liars` gave a waking device 30 s for one edit, and expected another author's in that same step. They are two parts, fetched a round trip apart if no deposit has both. That failed 7 of 100 seeds, and 3 of 100 on 0.7.0; in the one that was traced the second was 0.1 s away.
It now gives the first 15 s, and the second 1 s more. That passes 200 seeds.

The simulator's `idle` has one more check: it fails a device that sends 10,000 messages while retries should die down. A planted bug made two copies chatter so hard that the hour would have taken about as long in real time.

A second reader, a model that ran nothing, found both stricter than before.

## Other changes that this reader found as strict

- `TestTheCapIsAnnouncedBehindAProxy` wants a ticket, and `replicatest.LargeFolder` has names that do not compress.
- The tests of `app/webdevice` use fixed addresses, since the watch for new ones stalled their virtual clock.
- The phone in `test/browser` declares its storage persistent, since its word would otherwise no longer count.

## The model keeps an undo's sides apart

The model in `lab/edits` let one side of a conflict that an undo had put back replace the other's past, unless their values were equal. It now never does.
That demands more current values after a second undo, and [found the same fault in the product](bugs/a-second-undo-drops-one-side-of-a-conflict.md). One sample that it had rejected passes.
A second reader, a model that read the change, found it as strict: the model still names one exact result, and lets fewer values count as replaced.

## A reader that no longer has to wait

`supplier-is-removed-by-its-reader-who-waits` expected a reader to be behind after it had removed the keeper. It [now gets the edit](bugs/an-edit-waits-if-its-reader-removes-the-keeper.md), so the mailboxes withhold the keeper's pages from it. The expectations are the same.
A second reader, a model, found it as strict: the one added line only keeps the old situation alive.

## A recovered device holds what its backup's writer had left

`TestARecoveredDeviceDoesNotForgetThatItIsBehind` wanted no doubt but `unopened`. The device [now gets the last edit](bugs/a-rejoined-folder-does-not-read-its-old-slot.md#a-recovery-from-a-backup-file), as held.
The test demands that, accepts it, and then has the same assertions.
The transcript `recover_unopened` needs a deposit that the new device cannot open, so the backup is now made under keys that the depositor has not heard of. Its assertions are the same.
A second reader, a model, found both as strict. It ran the transcript's earlier story on the real programs: the new device now shows the depositor's value.

## Four gateways, and a witness for a shed dial

Both follow changes of design. A second reader, a model that read the changes, found the assertions and limits as strict, and the lone server's case stricter.
The test that stops two relays now finds the other gateways connected, so it no longer shows that one is dialled. "A wake without three gateways" does.

- A device without UDP now [holds all four gateways](bad-days.md). `TestADeviceWithoutUDPHoldsOnlyItsRelays` wants four connections to relays, not two, and still none to a mailbox. Two tests that took "the relays that it holds" for its first two now name those by rank.
- Four tests of the courier began with a device whose only server had lost its ask and shed its dial, and wanted it to wait. Those are the very bytes of [a bug](bugs/a-shed-dial-makes-an-edit-late.md), whose test wanted it not to. They now have a second server that answers. Their assertions are the same.

## Turns at the outer mailboxes

The tests of `internal/sync/reach` state its pace, which [has changed](reach.md#one-mailbox-in-each-turn). Five rows of `TestWhatAVisitIsFor` have the new times or answers. The count of 26 visits in a day became a count of reads for each mailbox, which is no higher.
The peer of `TestAVisitIsRememberedOnlyOnceItHasDoneItsJob` is now in a drawer, so that no turn follows. The limits on idle bytes are as they were.
A second reader, a model, found the new count looser: its bound was the package's own pace, and held only for all mailboxes together, so a lone outer one is read six times an hour. The bound is now a number, and the test's name says what it holds. The first day's writes are no longer counted. The rest is as strict.

## A later start for `link asleep`

It [waits 45 s, not 15](what-an-absent-device-costs.md). A second reader, a model, found that fair for an *empty* wake: before then the laptop is still writing, and 0.7.0 was measured in the same way.
The targets are met only with that wait. The dearer wake after a write is real, and must stay beside the figure, as it does in the manual.

## Retiring, a free name, and a question in `init`

These follow [new commands](retiring.md). A second reader, a model that read the changes, found the first two stricter, and `erasure` too.
`refused` is as strict for every script without `retire`. It takes the product's own word that a request stands, so it would miss one that stood wrongly.

- The transcript `names` wants the refusal of a taken name to offer a free one, where it wanted the words "another --name". `TestTerminal` answers the new question about a backup folder.
- The simulator's check `refused` excuses a device whose own request to retire stands. `erasure` lets a device ask about its own answer to a request, and no longer takes that for confirmed.

## Fewer words from `sync`

These follow [new wording](fewer-words.md). No exit code has changed.

- The transcript `unreached` wants one error that names the servers' silence and the unheard device, where it wanted a warning and an error. `sync_claims` wants "too few mailboxes" without the two numbers when no server answers; `test/sync_unread_test.go` still holds the library's numbers.
- `TestADeviceWithNoKnownPeerReadsAsManyMailboxes` wants "needs 2 of 3" of `Doctor`, where it wanted that of `Sync`. `Sync` must still fail, and name the mailbox.

## A month's ration

`TestOneAddressCannotUseUpAPublicServersMonth` was expected to fail on any server with no token. It now wants [the ration](bugs/one-address-uses-up-a-month-or-a-small-disk.md) on a server of a published list, and none on a household's, where it had stalled plain use. That is narrower.

A second model, which did not write the change, has read it. The test is sound for what it now claims, but it is not as strict, and the bug stands for a server that follows no list. So the bug is open again, with `TestOneAddressCannotUseUpTheMonthOfACrowd` expected to fail. That asks for the ration only once a thousand sites have used the server, so it does not contradict the household's case.

## Two more backups that must open no deposit

The transcripts `unapproved_offline` and `check_local_only_and_behind` need a recovered device that cannot open its peers' deposits, and failed once a backup had its writer's key.
Their backups are now written by a copy with new keys, of which no device has heard. No assertion changed.

## No turns for new tickets

[Turns were taken out](what-a-mailbox-sheds.md#failures-at-the-peak), and `FuzzRefusals`, a vector and `TestWhatTheOwnerWaitsForTakesNoTurn` with them. `TestAnIdleDeviceWaitsItsTurnForANewTicket` allowed the promise plus ten minutes.
`TestAnIdleDeviceSoonReplacesALostTicket` allows the promise alone.

## Filling puts off auto-lock

`TestLookupsDoNotPutOffAutoLock` stated the rule that [has changed](unlocking.md#filling-and-auto-lock). It now holds only for look-ups that fill nothing in, which is weaker by design. Two new tests want filling to put it off, and only for eight hours.

## An heir that crashes before it signs

`retire-by-turns` asked B for its members right after `crash B 2`. B had signed in its unlock, so that passed before the crash came. B now [reads first](bugs/a-restored-request-to-retire-is-answered.md), and the script stopped with "B is not running".
It now asks at the end of the same minute, and crashes B once more after the signature.

## A removed device's waiting edit is held

Two transcripts took it that [nobody reads its slot](bugs/a-lost-devices-left-edit-is-never-read.md). Both still want the good value.

- `remove_several` wanted exit 0 from `get`. It now wants 7 and the warning, and 0 after `held discard`.
- `remove_misses_an_edit` took either a held edit or an announced one, and now wants it held. It wants exit 7 of `status --check` after the next sync, since until then the copy is local-only, which is exit 4.

## A planted bug that a second rule hid

The planted bug that leaves out the visit to the mailboxes at home was no longer caught: a recovery from a file now goes there anyway, to read its writer's slots. Its scenario is unchanged.
The bug is now held by a new one, `word-of-a-recovery-is-left-again`, which only a later visit passes: 20 seeds of 20 fail with the bug, and none without.

## Two tests that failed once on a busy machine

- `TestTimeoutsEndConnections` gives a handshake 300 ms, and its own client took longer to open a WebSocket over TLS. It now starts again if it is cut off before its first byte. What it asserts is unchanged.
- `TestTheStoreLimitHoldsAndExpiryFreesIt` had a head refused after 1.01 s, which is when the store is first measured. By a reading, that counts a commit which is under way twice, on the safe side, and one part is more than a store of 8 MiB keeps for heads. 600 more runs did not repeat it, so the cause is not proved.
  The test now waits for a refused head to be taken. That is **looser**: it allows a passing refusal. The limit on parts is held as before.

## A second reading of the last ten

A second reader, a model that wrote none of the ten sections above, compared each with its commit. Six had lost something, and have it again.

| Change | Verdict | Now |
|---|---|---|
| Retiring | **Looser,** as its first reader said: `refused` took the product's word that a request stands | It excuses a device only between the script's own `retire` and `stay` |
| Fewer words | `unreached` and the test of `Doctor` are as strict. `sync_claims` was **looser**: no test was left of the command's warning with the two numbers | It wants the numbers in the JSON, and in the warning once a device answers |
| A month's ration | Narrower, as its first reader said. The bug is open, with its test | |
| Two more backups | As strict. Only the writer of the backup differs | |
| No turns | The idle device's test is stricter. But two deleted checks still held: that bytes after a refusal make it none, and that an edit or a wake replaces a lost ticket within a second | `TestRefusalsCountOnceAndEraseNothing`, and `TestWhatTheOwnerWaitsForReplacesALostTicketAtOnce`. The row for a `sync` ended a turn, so it has nothing left to show |
| Auto-lock | That a filled login must not put it off was the old rule, and is rightly gone. But the test asked for the code of an unknown login, which is refused before any look-up. That was **looser**: with that look-up counted as the owner's use, it passed | It also asks for the code of a login that was given and has left the site, and fails with that bug. The test of filling no longer fails if the machine stalls for five seconds |
| An heir | As strict in time, and stricter in crashes | |
| A removed device's edit | Both want more than before. But the branch that went was the only test of a removal's warning that another device is ahead | The transcript `remove_while_behind` has that, with no race |
| A planted bug | As strict. Planted again, it was caught by the new scenario | |
| The handshake's timeout | As strict. Each try has a new server, so its count is of that try alone | |
| The store's limit | **Looser** | It wants every head taken at once, as before |
| [The proxy's meter](bugs/C1-the-kernel-answers-a-closed-socket.md), which came later | As strict for the program, which has no socket that could send what is now left out. A datagram or data to anything but the proxy still fails it | |

**The store's limit: the cause is now shown.** A measuring in the fsync of the seventh part found 7,348,627 bytes used and 1,049,467 under way, which is 9,486 over 8 MiB.
So the old test was right, but a timer decided whether it met that case. It now holds up the service's measurings, and measures between commits itself.
`TestAMeasuringDuringACommitErrsOnTheSafeSide` forces the case: a head is refused, and is taken after the next measuring. That needs commits under way of a tenth of the limit, so it is left as it is.

## A wish that contradicted a passing test

`TestAnUpdateOfTheNameAloneLeavesANewerPassword` was expected to fail, and is deleted. Nothing was fixed. It made the same calls as `TestAnUpdateSavesItsPasswordAlsoIfThePageWasGivenIt`, and wanted the opposite.
A page sends a new name with the password that it was given, and the record has a newer one by then. The owner may mean that pair, so the conflict that keeps both passwords is right, and the second test holds it.

## A restored device with two next steps

`settle` took one next step on each device. In default seed 7310094 a restored device needed two: to remove a peer that was gone, and to acknowledge its alarm, so that its newcomer stops waiting for a second copy. It took the first, and then blamed the product for an edit that was still local-only.
It now removes such peers first, asks for agreement, and then takes the other steps, each once. What it demands afterwards is unchanged. The scenario `copy-pairs-its-copy-again-and-awaits-a-gone-peer` failed 3 seeds of 3 before.

## Tests that could fail by chance

[The journal of CI](ci.md#failures-by-chance) has how each showed. The next section checks them.

| Tests | Change | As strict? |
|---|---|---|
| 17 of `host/direct` | They run on the virtual clock, with the same waits and assertions | Six faults were planted in its timers and its goodbye, and each was caught. Two tests keep real sockets |
| The page's | A click that misses its button reaches nothing else, and is tried again. Four browsers run at once, not two | No assertion changed |
| Those that restart a cluster or name an address beforehand | Their servers get an address on loopback that no other test has | `pairing` wants any address of `127.0.0.0/8` in the doctor's line, not `127.0.0.1` |
| The lab's checker | A forgery that a device takes between its recorded crash and its death needs no rejection, as one just before that record never did | Two new cases hold it: a pause excuses nothing, nor does a crash that is over |
| `lab/fleet` | Its stores are in `/dev/shm`, if that has 4 GiB free | No assertion or workload changed. Its devices never flushed, and no run cuts a disk's power |
| `TestShortMemoryShedsWhoeverHoldsMost` | A handshake gets the default 10 s. Its 2 s only made the server's sweep come sooner | No assertion changed |
| `TestTheWebApp` | It clears the browser only once the laptop has been refilled from it | Stricter |
| `TestLocalNetworkWhileEveryServerLies`, `one-edits` | Either device may expose the twin, if it had not done so before the edit | **Looser** in which device it is. The cause is by a reading of one failure's logs |
| All users of natlab's `meter` | It leaves out "port unreachable", as the proxy's test already did | No datagram or segment of the program's is left out |

## A second reading of those

A second reader, a model that wrote none of them, read the changes of the last four sections. It changed no test.

| Change | Verdict |
|---|---|
| `one-edits` | **Looser, and left so.** See below |
| The lab's checker | Sound, and **looser** by the time from a recorded kill, wipe or restore to its end. A device that dies then cannot log its count |
| `lab/fleet` in memory | No assertion is weaker. But where there is room, these runs no longer meet a real disk's delays |
| The page's clicks, `host/direct`, `TestShortMemoryShedsWhoeverHoldsMost` | As strict. The last still wants exactly one connection closed for memory, so no timeout can pass for that |
| `TestTheWebApp` | Stricter, and the old one was wrong: it destroyed the only copy of an edit |
| natlab's `meter` | Sound. It leaves out only the kernel's ICMP, which makes the count of a change's bytes a little lower too |
| Servers' own addresses | As strict. Two patterns take any address on loopback, and nothing else that is asserted changed |
| `settle` | Sound. It demands the same at the end. A device that needs both steps gets one more period to agree |
| The six that were made as strict again | Each is. The test of filling starts again after a stall, but an early lock still fails it |
| The deleted wish | Rightly gone: the two tests made the same calls, and wanted opposite results |
| `.ci/run` | Every earlier check is still there, and its two lists of packages add up to all. In a trial of `side_by_side`, a failure in a function's middle, a pipe, a loop and a program each failed the run |
| The planted bugs' build | Sound. A bug that was not linked in would go uncaught, which fails the test, and a catch counts only if the same run passes with no bug |

**`one-edits`.** By the code, a device can expose a twin only from a peer's receipt for something that its own copy lacks. The old test never made sure that `a` had deposited, and an edit that a link has delivered need not be.
So it asked for more than it had set up. That this is what happened in the one failure is not shown: in two runs here, with an edit on either device, both exposed the twin. A rare fault that keeps word from `b` is not ruled out.
The scenario `two-incarnations` still wants the finding on both. The test could still fail by chance, if `a` exposes the twin before the edit and `b` never does.
A strict form would hold back UDP until `a` has deposited. That was not built, since it could not be run often enough to rule out failures by chance.

## Every device sweeps

[The second readings](#second-readings-of-the-sweep-sites-and-backups) are below.

| Test | Change | Why |
|---|---|---|
| The transcript `roll` | `get` on the NAS first exits 7 with the good value, and exits 0 after `held discard` | The suspended phone's left edit is now read and held. Nothing tells it from an honest lost device's. It still must not apply |
| `TestAnEarlierKeyIsKeptUntilEveryPeerHasHeard`, `TestAnEarlierKeyWhoseSlotsAreNeverReadIsKeptForAWeek` | They let a week pass on the clock, and no longer alter one stored entry | An earlier key now stays for the sweep's whole week, since a mailbox may come into view late. Both still want the key gone in the end |
| The transcripts `copy_ahead_offline`, `locked_hears_of_a_move`, `no_history_offline`, `recover_short_backup`, `recover_unopened`, `remove_while_behind`, `restored_offline`, `restored_sponsor_offline`, `short_copies`, `unapproved_offline` and `unpaired_offline`; `TestARecoveredDeviceDoesNotForgetThatItIsBehind` | After a removal or recovery that reaches no mailbox they want the doubt `unswept` too, and end it. Each still wants its earlier list of doubts after that | A slot that has not been read is now a doubt, even offline |
| `unapproved_offline`, `roll_named` | They want the doubt `sealed`. In the second, the laptop's `sync` exits 7 in place of 0 | The device has a copy of a slot that was sealed only to others |
| `TestAcrossTheGateOneAtATime`, `TestOldBundlesAndBackupsOpenAfterTheUpgrade` | Three exports may exit 7 with the doubt `unswept`. What they must contain is unchanged | As in the first of these |
| `TestAThiefsUselessGrantLeavesNoDoubt` | It is now `TestAThiefsUselessGrantLeavesOnlyADoubtThatTheOwnerCanEnd` | An edit without a key may be an honest one's. It still wants nothing held, and nothing left once the owner has given up |
| `recover_unopened` | Its backup is written by a copy that has kept the old keys in use. What it expects is unchanged | A backup now has its writer's earlier keys, so after a plain renewal it opens the deposit that the story needs unopened |
| `TestWhatIsTakenFromARemovedDevicesSlotIsBounded` | Stricter: another writer's edit is still taken, and the bound is a doubt | |

## A stale peer is named, and a late file is no loss

| Test | Change | Why |
|---|---|---|
| `TestADepositThatExpiredUnreadSpeaksForNobody` | After six days the peer must be named as excused, where it had to be unnamed. After eight the sync must still fail | [An old slot speaks for no stale peer](bugs/an-old-slot-speaks-for-a-stale-peer.md). A second reader, a model, found it stricter |
| `onlyLate` in `lab/checker` | A file that a lagging device awaits, and whose record a survivor has since deleted, counts under `converged` and not `no_loss` | No survivor can read such a file back, so the checker called it lost. A second reader, who did not write the change, found it sound: the run still fails, and the deletion must have seen the edit. It does not show that the survivor's trash has the bytes |

## Backups and retiring

[The second readings](#second-readings-of-the-sweep-sites-and-backups) are below.

| Test | Change | Why |
|---|---|---|
| `TestAFrontierAloneCoversNoCopy` | It compares what would be lost, in place of three verdicts, and has more cases | The verdicts are gone |
| `TestTheBackupFolder`, "follows changes by itself" | It waits 8 s before it finds the mount point empty | `status` now tells of the missing disk before a pass has failed |
| The stores' suite, and the transcript `purge_not_final` | Their attic files and the stuck file have names that the product would give | A folder no longer takes any other name for its own |

## Sites

[The second readings](#second-readings-of-the-sweep-sites-and-backups) are below.

| Test | Change | Why |
|---|---|---|
| `TestJudge`, "a stale peer beside another" | With no mailbox read, the sync must now wait and fail. With two of three it succeeds as before | [A stale peer may have left an edit](bugs/sites-that-a-sync-forgot.md) |
| `TestJudge`, "a stale peer on a dead list" | The place is marked as one that the vault has left. Unmarked, the sync must fail | The same |
| Four tests of lapsed offers in `test/own_servers_test.go` | They first make the offer again, as a thief could, and then check all that they did | [The owner's own offer no longer lapses](bugs/a-renewed-home-server-strands-its-devices.md) |
| `syncWhileTheServersAreDown`, of the page | After the bundle it must say "No server answers", where it had to be green | [No all-clear while every server is down](bugs/sites-that-a-sync-forgot.md) |
| `TestAPeerOnAListOutOfReachFailsSyncUntilItIsStale`, now `...UntilItIsGivenUp` | After four days the sync must fail, and succeed only once the warning is acknowledged | It had required a success without an edit that was left four days before |
| `TestAPeerIsFoundAtAnyRankThatItUses` | Its map has a site in place of a place | Its cases are unchanged |
| `TestARestoredKeeperDoesNotOutrankAnEditionThatNoMemberShows`, which was expected to fail | `TestAnEditionThatForgetsThePastAnchorsHidesNoLeftEdit` replaces it | The keeper cannot tell, and still signs. [Devices no longer miss an edit](bugs/a-restored-keeper-signs-before-it-has-caught-up.md) for that |
| `supplier-expires-for-a-drawer` | The supplier meets the saver just before it deposits. The old story is `supplier-has-not-heard-from-the-saver`, in which the saver uploads all | Nothing in the old story bounded the error of the supplier's clock |
| `TestAConvictionOutlivesANewPaperKey` | It moves with `ReplacePaperKeyAnyway` | Its only mailbox cannot be read, so a plain move now refuses |
| `recoverFromABackup` in `TestTheWebApp` | The call for a backup must outlast a reload, and goes at "I have the file" | It required [a download that may have been refused](bugs/refused-download-counts-as-a-backup.md) to count |

## The check of left edits

A second reader, a model, read these and ran none. It found `save` as strict, and these looser. [They have since been mended](#the-weaker-tests-made-strict-again).

- `TestNoLeftEditIsLostOrMissed` is wider, but **weaker in part**. The 40 calm stories, which had no excuse, no longer run. Failures that end in `-after-delivery` or `-unknowing` are only logged, with no bound on their number. The calm test should run beside it.
- `false-alarm` is **looser than its reason**. It excuses any device that lacks any removal by a backup's writer, not only one that the backup forgot.
- `authentic` is looser, but sound. It does not require that the revision came from the device's own slot.

| Test | Change | Why |
|---|---|---|
| The simulator's check `authentic` | A restored or copied device may store a removed author's revision that its own keys had stored before | It comes from the device's own slot, under its own signature. `replay` and `late-edit` still judge whether it applies |
| The check `false-alarm` | A forgotten removal is a cause also if its signer was recovered from a backup | The backup has forgotten it, as a restored disk has |
| The command `save` | It replaces all values of the field that `open` showed, those in conflict too | The model knew only of the current one, and called the other lost |
| `TestLeftEditsOutlastCalmEvents` | `TestNoLeftEditIsLostOrMissed` replaces it, with all events | It drew only events in which no disk is lost |

## Imports and twins

A second reader, a model, read these and ran none. It found `TestExportsInAnyOrder`, `TestAnImportThatCrossesAnotherCommand`, `TestExactlyTheUnseenValuesSurvive` and the dropped case weaker, and the rest as strict. The first now goes by the files' dates, the second says which records end in the trash, the third makes passwords' records as `set` does, and the case is `TestAFileOlderThanAnExportThatChangedNothingIsNamed`. Nobody has read those four again.
[Importing a login whole](items-kept-whole.md) has the reasons.

| Test | Change | Why |
|---|---|---|
| `TestALaterExportUpdatesAndAnOlderRollsNothingBack`, `TestAnExportSeenInTheTrashStillMakesOthersOlder`, `TestExportsInAnyOrder`, a case of `TestAnyOtherDifferenceIsAConflictInWhichOursStays` | An older file's value must be named, where it had to be a conflict | An older file changes nothing |
| `TestAFilesPasswordIsFilledNowhereUntilItIsChosen`, `TestOursStaysFirstInAConflictAfterANewSiteWasChosen`, `TestAPatternsPasswordGoesToNoOtherSite`, `wantPasswords` | A file's password is offered to no page, and is chosen with its site, by one ID | A login is chosen whole |
| `TestAFilesNewSiteTakesNothingFromOurs` | It lost the case in which the owner's new password went to no site | That was the bug |
| `TestAnImportThatCrossesAnotherCommand` | An offer that crosses a purge lies in the trash, with no question | It has no value in use |
| `saveAndMeet`, `TestExactlyTheUnseenValuesSurvive`, `TestWhatAFollowerBringsReplacesOnlyWhatItSaw` | Their twins begin with no user name, as those of 0.8.0 did. They expect the same | Two accounts no longer become twins |
| `TestAnAutofillCopyHasNothingThatARuleLimits` | A pattern must be named, and a card with an address be there | Those omissions were bugs |
| `TestCSVKeepsAOneTimeAddressAsItIs`, `TestUnknownCSVIsReadByItsNames`, the importer's fixtures | A seventh column, an address with a dot, new warnings, and a record for CXF's second login | The formats' fixes |
| The transcripts `restored_offline`, `restored_needs_no_keys` and `copy_ahead_offline`, and `TestARenewalEndsTheDoubtOfATwinThatIsAhead` | They expect the doubt `own-slots` too, and end it on the owner's word | No mailbox answers in them, and a peer's answer no longer stands in for one |

## Second readings of the sweep, sites and backups

Three model testers, none of whom wrote these tests, read the changes and ran none. Where they differ, this has the harsher verdict. [The weaker ones have since been taken up](#the-weaker-tests-made-strict-again).

| Verdict | Tests |
|---|---|
| Stricter | `TestJudge`, the test that a sync fails until the old servers are given up, `TestAFrontierAloneCoversNoCopy`, the web app's `recoverFromABackup` |
| As strict | `TestTheBackupFolder`, though its sleep of 8 s proves nothing if the pause grows. The stores' suite, `purge_not_final`, and the tests of lapsed offers, convictions and the gate |
| Slightly weaker | The test of a peer at any rank, whose map is now built by hand. The earlier-key tests, which wait a week. Two tests of upgrades, which allow the doubt `unswept` |
| Weaker | The test of a thief's useless grant, which now permits a doubt that he causes. The restored keeper's, which no longer checks the keeper. `supplier-expires-for-a-drawer`, whose story is easier. `roll`, `roll_named` and `unapproved_offline`, which accept exit 7. `syncWhileTheServersAreDown`, which no longer wants "synced" |

`restored_offline`, `restored_needs_no_keys` and `copy_ahead_offline` now also acknowledge the doubt `own-slots`. `TestOneDeviceAtATime` gained a comparison of heads, which nobody else has read.

## A second move

`TestTheOldStoreStaysWithAnEditThatWasNotMoved` no longer wants a second move refused, since that [now keeps the store](bugs/a-second-move-deletes-moved-from.md). `TestLaterMovesKeepTheStoreWithAnUnreadEdit` wants the edit readable after it.

## The planted bugs' control, and the stall clock

The control of the planted bugs no longer runs each scenario at seed 1 and each race at 20 seeds, since `lab/sim/suite` makes exactly those runs. It still builds through the overlay, and runs the random scripts and the upgrades.
`TestAPassCountsForATurnAtMostAndAPauseCountsAgain` now says that its stuck pass has joined the queue, and also checks `Queued`. Nobody else has read either change yet.

## A sole device keeps its confirmed pages

`crossed-removals-leave-no-confirmed-page-sealed` wanted no doubt on a device whose last peer had removed it in turn. That took [dropping a left edit](bugs/a-checkpoint-drops-a-confirmed-left-edit.md). It is now `crossed-removals-leave-one-doubt-that-can-be-ended`, which is **weaker by design**: it wants exactly the doubt `sealed`, the value, and no doubt after the owner's word. `a-sole-device-keeps-its-confirmed-page` holds the other side.

## The weaker tests, made strict again

A model that had written none of them went through those that the second readers had found weaker. None of the stricter forms needed a change to the product. Nobody else has read these.

| Test | Now | As strict as it was? |
|---|---|---|
| `TestLeftEditsOutlastCalmEvents` | It is back, with its 40 stories and no excuse | Yes |
| The check `false-alarm` | It excuses only a removal that the recovered backup lacked | Yes, but for that cause, which is real |
| `unapproved_offline` | Only a copy gives up `sealed`. On the recovered device it must end by bundles | Yes. Its removals still end `unswept` by the owner's word, since an unread slot is a doubt now |
| `roll` | The only doubt is the thief's one held edit. After its discard both devices sync with exit 0 and no doubt | Yes for what applies. The first `get` rightly exits 7 |
| `roll_named` | The laptop's only doubt is `sealed`. It must end with nothing given up, and `sync` must then exit 0 | Yes at the end. The earlier exit 0 was a success over an unread slot |
| `supplier-expires-for-a-drawer` | Its old story, in `supplier-has-not-heard-from-the-saver`, has its later visits, its reader's return after the first pages have expired, and `settle` | Yes for what arrives. It wanted the saver to trust a date that nothing bounded, and now wants the opposite |
| The restored keeper | `TestARestoredKeeperSignsOnlyAfterItsWaitIfNoMemberShowsAnEdition` has the old story on the real keeper | The old test never passed. It wished that the keeper would not sign, which no keeper can grant without waiting for ever on a dead server. This holds what it can do |
| A thief's useless grant | The grant alone must leave no doubt, and with its edit exactly one | **No.** The old test wanted such an edit dropped in silence. A thief need only leave the owner's grant out to look like an honest device that had not heard of him, so no product passes both that and the rule for left edits |
| `syncWhileTheServersAreDown` | Unchanged | It was as strict: the page says "No server answers" only where it would otherwise say "synced" |

## The check of left edits, without its excuse

Nobody but their writer, a model, has read these.

| Test | Change | Why |
|---|---|---|
| The checks `left-*`, and `TestNoLeftEditIsLostOrMissed` | Stricter: `-after-delivery` is gone, and so is the list of stories that may fail | Confirmed edits now stay for their week. Only `-unknowing` is still logged |
| The same checks | Stricter: a promise holds if its backlog lies beside the anchors | They looked for the edit's copies among the anchors alone, found none, and took the promise for void |
| The check `false-alarm` | Looser: `past-cut` is also true of an edit that a recovery has kept | Seed 10616. That edit does apply past a cut, and the model knew only of those under a checkpoint |
| `settle` | It removes the peers that a restored device has yet to hear, where it took all that could refill it | It follows the alarm's words, which have changed so |
| `visit` | After a recovery it first takes the publisher's edition | So does `sync`. Without that no such `visit` could succeed now, and none would be checked |

## A lease that is taken ahead

`TestUpToDateCannotBeReflected` needs two devices at one counter, which its set-up had by luck until [leases were taken sooner](what-a-step-costs.md). `newReplying` now has one device count past the other first. No assertion changed, and nobody else has read this yet.
`TestAReturnStaysCheap` is tighter: 4.8 commits for 6, and 54 steps for 60.

## A second reading of the changes since 328f477d

A model that had written none of them read every change, up to 42ec0288, to a test, scenario, checker or planted bug that existed at 328f477d. Nobody has read what it changed in turn.

| Test | As strict as before? | What was done |
|---|---|---|
| `a-crowd-uses-the-third-relay-in-time`, once `slow-to-use-the-third-relay` | **No.** It went from 200 seeds to 20, all of which pass without the fix. That code fails 19 of 200, from seed 42 on | It is a rare race now, with 150 seeds, of which 11 fail without the fix. All 200 passed with it, once |
| Five other scripts that left `known` | **No.** They went from between 3 and 20 seeds to one, though that one fails without the fixes | Each is a race now, with 20 seeds |
| `TestTheOldStoreStaysWithAnEditThatWasNotMoved` | **No.** It dropped the second move. Its successor has none after every peer has confirmed the first | It moves again at that point, and wants the first store kept |
| `crossed-removals-leave-one-doubt-that-can-be-ended` | **No**, by design, as told above | Left |
| The check `false-alarm`, for `past-cut` | **No.** It also accepts an edit that a recovery has kept. The model checks each such keep, and the old form fails seed 10616 | Left |
| The check `false-alarm`, for a forgotten removal; the checks `left-*` and their 100 stories | Stricter. Two excuses are gone and one is narrower. The seeds are the same, but half of the rescues with a publisher now silence it | |
| `settle` and `visit` | Yes. `settle` asks the product whom a restored device awaits, but must still end that wait. `visit` fetches an edition only where `sync` would | |
| `TestUpToDateCannotBeReflected` | Yes. It still stops unless the two statements are alike | |
| `TestALargeEditPassesMailboxesThatAnswerOnlyDatagrams` | Stricter: 30 s as before, no expected failure, and one more case. Its set-up now reopens the reader, and it passes without that too | |
| `TestAPassCountsForATurnAtMostAndAPauseCountsAgain` | Yes, with one more field checked | |
| The planted bugs' control | Yes. `suite` makes each run that it skips, and a simulator's failure counts as a catch only if that run passes with no bug | |
| `.ci/run` | Yes. It has the same steps and timeouts, in another order | |
| `TestAReturnStaysCheap`, `roll`, `roll_named`, `unapproved_offline`, `supplier-has-not-heard-from-the-saver`, the thief's useless grant | Stricter | |
| The rigs, benchmarks and light devices, and the tests of `udpport`, triage and memory | Yes. They follow the product, and no assertion was dropped | |

It also undid 21 lines, one at a time, of the fixes for [lost ticket keys](lost-ticket-keys.md) and for [strained commits](more-from-each-core.md). Their tests caught 15, among them each fix's central rule.
The other six were not caught by the tests of tickets, crowds and refusals in their packages: saying and reading `keystead-r`, noticing the queue, telling of it by `0x3a`, sparing urgent requests, and telling the commits that the reader is behind. Four new tests catch all six.
No fuzzer could guess a try's ID, so none reached a refusal of either type. `FuzzRefusals` does.

## Idle devices in the model of an overload

**Weaker.** `TestAnOverloadEndsAndIdleDevicesAddLittleToIt` allowed idle devices twice their usual traffic, and now allows three times. [A fix for the fifth promise](bugs/ports-that-close-together-pass-for-a-crowd.md) raised that count from 1.6 to 2.2.
The count varies from run to run, and was 4.1 before any sparing. The overload must still end as soon as before. Nobody else has read this change.
