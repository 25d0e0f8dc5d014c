# Excuses in the checks hide faults

State: fixed

**Found by** a reading of the checks at 49c67af, which made each excuse report its use. It named seven that hid something (E1 to E7), and some thirty that could.

**How it showed.** Runs passed with a stall that had no end, or with a synced password held.

**Cause.** Each excuse was written for one failing seed, and was wider than that seed's reason.

**Fix.**

| Excuse | Now | What then failed |
|---|---|---|
| E1, any missing chunk excused local-only edits | Narrowed with its bug: an attachment that no survivor has, or a week's wait for a peer that is gone | |
| E2, a joining device was exempt for ever | `settle` requires that joining ends: in 30 s, or an hour more if the sponsor is gone. The contents are then checked | Nothing |
| E3, a liar hung up after 19 minutes | Gone with [its bug](H5-devices-stop-asking.md) | |
| E4, one `clock` command excused every held edit of a removed device | Only an edit that each survivor stored, by its clock, after the date in a removal | Nothing. What it still excuses is [an open bug](W5-slow-remover-holds-a-synced-edit.md), with a script |
| E5, 30 s plus 1.5 times the bytes, up and down | **Stays** | It hides [an open bug](H5-late-on-slow-paths.md), which now has a script |
| E6, the fleet's checker let any edit of a removed device be held | Not if each remover had seen it | A doctored record. No fleet was run |
| E7, `settle` unlocked every device first | It judges agreement first with locks as they are | Three seeds showed local-only edits until an unlock, which is true and documented. That is excused only for a hand-over, a last copy or a peer's holes |
| `settle` made a removed device speak | It does not | Nothing |
| Any write to a path excused a deleted record's return | Only one that crossed the deletion, and has arrived | Nothing |
| An attachment had to be readable only on its author | On every survivor, if one that was never copied has had all of it | Nothing |
| A device that refused every save passed | The check `refused` | Nothing |
| Any removal excused `removed` on any device | The device's own acts must unpair it, unless it is joining | Nothing |
| The outside check let a restored device's synced edit end as held | Deleted | Its doctored records still fail. It was not run on the programs |

"Nothing" is from the scenarios, and 150 to 450 seeds each of the default scripts, `--tangles`, `--thieves` and `--upgrades`. What stays is in [the simulator's](../../docs/develop/simulator.md#what-the-checks-leave-out) and [the checker's](../../docs/develop/checker.md#what-it-cannot-see) manuals.
The outside check still deletes an attachment that no member has, as the guide tells an owner to, compares only the number of local-only edits, and takes one log line for all of a liar's forgeries.

## A second pass

Each row of that reading was held against the code and the manuals again. These were still wider than their reasons.

| Excuse | Now | What then failed |
|---|---|---|
| Once any checkpoint was false, a later write excused a deleted record's return | Only a write that replaced a planted password | Nothing in 1,000 traitor seeds. Seed 76, for which it had been widened, is right behaviour: see `planted-password-undoes-a-deletion` |
| Any device could raise `contested` for a recovery that outlived a removal | Not the recovered one | Two scenarios: [a false alarm](W4-a-device-announces-its-own-recovery.md) |
| `believed` passed over any device that used a checkpoint | Only one that rests on a false one | Nothing in those 1,000 seeds |

Seed 672 of those fails `lost-edit`, with the old excuses too. A device erases to a removed liar's checkpoint, and hears of the removal only after its attic has expired.
By its trace that is [the bug of erasing too early](S1-after-erasing-too-early.md).

**Wrong guesses.** The narrowed rule for deletions first missed edits of version 1, which arrive inside a seal. `refused` first went by the acts on disk, and so blamed a device whose removal was a millisecond from its flush.

**Not done.** The simulator still has no `restore` from the trash, `undo` or `purge --now`.

**Cost.** None in the product.
