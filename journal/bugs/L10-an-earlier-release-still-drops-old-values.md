# A device that is not upgraded yet still drops old values for all

State: open

**Found by** a model's test of upgrades in mid-use, on the real programs.

**How it shows.** A password has 14 values, and an upgraded laptop lists them all. A desk that still runs 22f47cc purges another record. Once its checkpoint arrives, the laptop lists 11, with no warning.

**Cause.** That release's snapshot keeps ten old values of a field, and no device checks the history in a snapshot. It can only take values that were saved before the upgrade, since that release gets no later edit.

**What helps.** Upgrade all devices together. `undo --paper` offers such a record as `PATH (last seen)`, until 30 days after erasing.

**Not tried.** A device could refuse a snapshot that lacks old values which it has, and replace it. That sends honest use through the frozen repair code, since the author may have erased to it, and a locked device could not tell.

**Test.** `TestAnEarlierReleasesCheckpointTakesNoOldValueFromAnUpgradedDevice`, expected to fail.
