# After an upgrade, the attic expired with the last copy of an edit

State: fixed

**Found by** a model, while tracing [what an earlier release erased too early](L11-what-an-earlier-release-erased-too-early.md). It was not tried on the real programs.

**How it showed.** An earlier release erases on its timeout, beside a removed device. The device is upgraded while its attic still has the edits, and hears of the removal weeks later.
A password that the thief had purged was lost. Another was held, and the one before it shown.

**Cause.** The attic's 30 days ran on after the upgrade. So today's program deleted the last copy by a clock, which [erasing by agreement](../erasing-by-agreement.md) was meant to end.

**Fix.** No file of the attic expires while a checkpoint that an earlier release erased to is in use and not agreed. If it is invalidated instead, the 30 days begin again with the `contested` alarm, as that alarm's text had always said.

**Not taken.** Keeping the attic for as long as the alarm stands. That ends only when the edits are back, which may be never.

**Cost.** In such a vault, purged values stay in the attic until an absent device syncs or is removed. `status` names it.

**Tests.** The scenarios `attic-of-an-earlier-release-awaits-agreement`, `-outlasts-a-thiefs-purge` and `-ends-by-agreement`. Each failed 4 seeds of 4, and now passes 10.
