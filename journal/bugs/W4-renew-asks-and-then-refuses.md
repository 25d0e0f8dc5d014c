# `renew` asked "Renew all the same?", and refused after a yes

State: fixed

**Found by** a model that renewed a disk which had been put back, with no peer online.

**Cause.** The question followed any sync that fell short. But a device that knows it was restored cannot remove its old keys until a peer has refilled it.

**Fix.** The command looks at the status before it asks, and gives the refusal at once.

**Test.** The transcript `renew_unrefilled`, which failed before.
