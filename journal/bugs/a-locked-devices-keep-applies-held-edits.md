# A stolen locked device can apply the edits that a removal holds

State: open

**Found by** a model that read the known limits. Tests then reproduced it.

**How it shows.** The laptop removes the phone. A locked NAS signs a keep for the phone's later edit, and the laptop applies that, and announces it.
An earlier release does so against a removal that is not [exact](../exact-cuts.md). A thief's own program can against any.

**Cause.** A keep needs no unlocked key.

**Tried.** With no keeps from locked devices, a restored disk that removes a device is not refilled by a locked peer: `locked-peer-refills-a-restored-remover` then fails 6 seeds of 10, and lacks a synced password.
That takes two ordinary mishaps, and this fault two thefts. A keep could carry every device's signed agreement instead. Devices keep only each peer's latest statement, and the keeps of 0.6.0 have none, so that was not built.

**Tests.** `TestALockedDeviceCannotExtendAnEarlierReleasesCut` and `TestALinkKeyCannotExtendAnExactCut` are expected to fail.
