# An upgrade took a thief's removal as confirmed, and his purges then stood

State: fixed

**Found by** a model, which moved the upgrade about in `--thieves --midway` seed 31300723. Seed 52000062 has the same cause. It was not tried on the real programs.

**How it showed.** A thief removes his remover, and is alone with a third device for a week, so that an earlier release erases there. That device is then upgraded, and goes on erasing by his agreement alone.
Its attic expired with the last copy of a password. A password that he purged only after the upgrade went from every device, since no cut reaches under an agreed checkpoint.

**Cause.** A store with no ledger counted each removal under its erased checkpoints as confirmed. That carried the old timeout's guess into [erasing by agreement](../erasing-by-agreement.md).
It also went by numbers, so in seed 52000062 a checkpoint on one branch of the thief's confirmed a removal on another.

**Why no check saw it.** The model had the same rule. And in the simulator only a vault's founder has no ledger, since the others join under today's code.

**Fix.** The rule is gone, from the product and the model. Only the removals of a store's welcome start as confirmed.

**Not taken.** Keeping the rule for erasing, and asking only before the attic expires. That leaves the second loss.

**Cost.** After an upgrade `devices confirm` asks once about each earlier removal or renewal that another device signed. The steps of an upgrade already had that command.

**Tests.** The scenarios `upgrade-confirms-no-removal`, `upgrade-lets-no-thief-agree-alone` and `old-checkpoint-confirms-no-other-branch`. Each failed 10 seeds of 10, and now passes 10.
