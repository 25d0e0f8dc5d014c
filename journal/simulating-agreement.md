# The simulator under agreement and exact cuts

**Decision.** The simulator's owner confirms removals, and its checks hold [erasing](erasing-by-agreement.md) and [cuts](removal-bounds.md) to the new rules by the model's own account.
A switch brings back the old erasing, since nothing else reaches the code that repairs what that has left. [docs/develop/simulator.md](../docs/develop/simulator.md) has the commands and checks.

**Problem.** With erasing by agreement, 40 of the 499 scenarios failed. That understated it. I compared what each run reached with the same run at 22f47cc: 99 had erased on the timeout, and about 55 more past a removal that nobody had confirmed.
Most of those still passed, with no hole, no gap and no attic. They would have stayed green and tested nothing.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Who confirms | A command through the real core. In random scripts the seed picks, for each device and removal: at once (3 in 8), a second, an hour, three days, or never (2 in 8) | A hook by which the product asks the simulator who signed, as an earlier trial by a model did. That runs neither the stored list nor a restart. It also judged a signer by whether it was stolen later, which made one of its seeds fail |
| Where those choices come from | A stream of their own, so that each seed keeps its script | Lines drawn by the generator, which would have changed the script of each seed that the journal cites |
| The old erasing | One function in the core's `Config`. The simulator supplies the seven days | Stored disks from 22f47cc. There are some among the stored releases, but a script cannot lead up to them. Or variables in the product, as in the trial, which rule out parallel runs |
| Where a scenario upgrades | At the first line after which it still passes and reaches as many holes, gaps and refills as before, found by trying each | Never, which tests a release that nobody runs. Seven scenarios do that all the same |
| Which edits must apply | Those that were on each remover's disk when it signed, and those that a keep or an agreed checkpoint covers | Only those that the product's bounds allow, as in the trial. That cannot see a cut that is too short or unproved |
| An absent device in `turns` | Nine days without erasing. Then, in half of the seeds, the owner removes it, and all must erase within four | Asking nothing beside an absent device, as in the trial |

The switch is not all of the old release. Its removals are exact, and it waits the whole week after any unconfirmed removal, where 22f47cc did after most.

## What failed, and wrong guesses

- **Equal counts do not mean an equal test.** After the conversion, four planted bugs passed only because the upgrade came too soon, or restarted a device. Their scenarios now do without it.
- **Other planted bugs were hidden by the new rules.** Two needed a keep by the clock, one a removed device's checkpoint that such a keep made apply, one a snapshot that drops old values, and one an overruling. I found no script for them, in up to 1,000 seeds
  and a few dozen variants, so unit tests catch them now. That is weaker. Nor did any test in `replica` notice an earlier release's statement being counted, or erasing forgetting when edits came.
- **A cut's links stopped at what each peer had stated.** `lost-edit`, now going by the remover's disk, failed default seed 7204156: a device that the remover did not know held every edit of the target's. A restored disk did too. The links are now always taken.
- **The claim is not quite true.** `given-up` requires that none of the owner's devices gives up an edit, unless a member lies or an earlier release has erased. Default seed 500229 [breaks it](bugs/L12-a-checkpoint-outlives-all-who-agreed.md). The check has no excuse for that.
- **Five failures were the model's.** It forgot that a removal under a checkpoint of the old erasing stays confirmed once that is refilled. It took an accepted late edit to replace nothing. It expected a purge to end a value of another record's.
  It saw no cause for `stale` in an admission that a thief's clock had dated. And it judged an act before the roll that vouched for it, in the same transaction.

## Sweeps

Fresh seeds, on a machine that was shared with other work. Each row counts the failures as they first showed.

| Scripts | First seed | Seeds | Failed | Erasures by agreement | Holes | Given up | The failures |
|---|---|---|---|---|---|---|---|
| **The last sweep** | | | | | | | |
| default | 23000001 | 2,000 | 0 | 18,947 | 223 | 0 | |
| `--thieves` | 23000001 | 2,000 | 1 | 7,389 | 9 | 0 | the model's |
| `--tangles` | 23000001 | 2,000 | 2 | 21,050 | 66 | 0 | [a piece skipped the attic](bugs/L13-a-shared-piece-skips-the-attic.md); fixed |
| `--upgrades` | 23000001 | 2,000 | 0 | 9,813 | 12 | 0 | |
| `--turns` | 23000001 | 600 | 2 | 7,524 | 214 | 0 | [stalls at a small quota](bugs/H10-turns-stall-at-a-small-quota.md); open |
| **With the roll as it first landed** | | | | | | | |
| `--turns` | 22000001 | 400 | 1 | 4,883 | 82 | 0 | 22000002, as below |
| default | 22000001 | 1,000 | 1 | 9,364 | 57 | 0 | 22000002: two crossed uses of the paper key held a purge, since its plain removals had no links; fixed |
| `--thieves` | 22000001 | 1,000 | 0 | 3,425 | 1 | 0 | |
| `--tangles` | 22000001 | 1,000 | 1 | 10,141 | 20 | 0 | the model's |
| `--upgrades` | 22000001 | 1,000 | 0 | 5,108 | 6 | 0 | |
| **Before the roll** | | | | | | | |
| `--thieves` | 21000001 | 600 | 3 | 2,186 | 3 | 0 | two were the model's; one passes with the roll |
| `--upgrades` | 21000001 | 600 | 1 | 2,976 | 2 | 0 | crossed recoveries; it passes with the roll |
| `--turns` | 20000001 | 300 | 0 | 3,549 | 276 | 0 | |
| `--thieves --midway` | 20000001 | 300 | 1 | 1,012 | 562 | 193 | the model's |
| `--midway` | 20000001 | 300 | 1 | | | | 20000030: after crossed removals and a new pairing, a device [answers calls for ever](bugs/remainders-from-long-sweeps.md), by its shape |

Before the roll, 300 seeds each of `--tangles --midway`, `--upgrades --midway`, `--copies` and `--traitor statements,checkpoints` passed too.

Of eleven seeds that had failed at 22f47cc, seven now pass. Default seeds 7200023, 7203200, 7205524 and 7205826 are one case, once shrunk: a restored disk pairs a device while all its earlier peers are gone, and [stays restored](bugs/W-a-newcomer-from-before-the-alarm-refills.md)
until those are removed, which `settle` does not do. The scenario `restored-until-dead-peers-are-removed` has it.
