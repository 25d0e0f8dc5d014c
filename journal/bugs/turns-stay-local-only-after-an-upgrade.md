# Two upgraded devices that took turns each told the owner to upgrade the other

State: fixed

**Found by** a model's run of upgrades on the real programs. An edit ended it, or an hour.

**Cause.** Each device's slot held a statement of the earlier protocol, which counts for nothing. The slot was fresh, so it was not written again.

**Fix.** On being upgraded, a device forgets when it wrote its slots.

**Test.** `TestUpgradedDevicesThatTakeTurnsAreInStep`.
