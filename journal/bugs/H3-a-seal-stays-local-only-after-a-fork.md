# After a forked upgrade, a device goes on showing one edit as local-only

State: fixed

**Found by** the simulator (`--upgrades` 74), in the control of the planted bugs, once a change of timing had moved that seed. The shrunk script fails 21 seeds of 100, and 15 at c71e8c6. The real programs have not been tried.

**How it shows.** A folder of version 1 and its copy are both upgraded, so one device has two seals with the same number. That device is removed unheard, erases its history with one peer, and both are lost.
A late device then shows one edit as local-only, still after 30 s. The heads agree.

**Cause.** Partly traced. In seed 74, every peer states a hole at the number of the seal. A statement gives only the highest number that its device holds as a link, so it cannot say which of two seals that is.
In seed 6 of the shrunk script it is `mayHaveSkipped`, for another device's seal. Whether the peers do hold the seal was not checked.

**Not built.** Believing a peer whose digest of holes equals this device's own. It would mend only the first, and widens what counts as synced, which needs a tester.

**Fix.** The holes came from erasing on a timeout, and [that is gone](../erasing-by-agreement.md). The script failed 34 seeds of 200 at 22f47cc, and now none.

**Since then** that comparison of digests [has been built](H3-edits-that-a-peer-has-stay-local-only.md), for vaults that an earlier release has brought to this state. Those had still failed 34 seeds of 200.

**Test.** The scenario `seal-local-only-after-a-fork`.
