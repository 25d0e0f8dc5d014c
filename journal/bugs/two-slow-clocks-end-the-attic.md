# Two clocks that are equally slow delete the attic at once

State: fixed

**Found by** the simulator, in seed 88000166 of `--mailboxes 14`. A model traced it.

**How it showed.** Both devices' clocks fall back to one wrong day, as after a power cut. A record is purged, and the clocks are put right. The paper key no longer brings it back, though it should for 30 days.

**Cause.** An attic file was dated by the clock if a peer's agreed.

**Fix.** While a device's clock is behind an earlier reading, it dates and ends no file by any clock.

**Test.** The scenario `two-slow-clocks-end-no-attic`, which failed 10 seeds of 10 before.

**Cost.** After a fast clock is put right, files go by the store's age alone. Two clocks that have been equally slow since the store began show no step back, and are not covered.
