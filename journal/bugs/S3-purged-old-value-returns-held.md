# S3 and W6. A checkpoint of an upgraded vault forgets what was ended

State: fixed

**Found by** the simulator (`--upgrades`, seeds 41294 and 43930). A model shrank and diagnosed both, and wrote the trial patches that I took after running them against their scripts and 500 fresh upgrades.

| Showed as | Cause | Fix | Scenario |
|---|---|---|---|
| A purged password comes back as held, and a locked device does not warn | A value known only through a suspect snapshot of version 1 cannot be named as seen, so a checkpoint could not say that it was purged | The checkpoint keeps the purge's blows for such changes | `purged-old-value-stays-purged` |
| A replaced write is alive again once a missed seal is merged | A checkpoint remembered unknown parents only for purges, or if it had holes | A missed seal counts as a hole for that | `missed-seal-keeps-tombstones` |

The second script had stopped failing within its 20 seeds, through unrelated changes of timing, while 11 of 200 still failed. The scenario has one wait changed, and fails 2 of its 20 without the fix. With it, 200 of 200 pass.

**Cost.** Such snapshots are a few bytes longer. The format is unchanged.

**A replaced value too.** That model's reading said that a value of a suspect snapshot which was replaced, and had left the ten-deep history, could return as held in the same way. It did, when a late seal brought its edit.
A checkpoint now keeps the blows of every applied change on such a value, at 24 bytes or so for each field. Listing the value as gone would have been shorter, but a forged snapshot could then end a genuine change by its ID.
`TestAReplacedValueOfASuspectSnapshotStaysReplaced` shows it. Sixteen scripts for the simulator's stored vaults did not.
