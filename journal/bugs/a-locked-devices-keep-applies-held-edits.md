# A locked device can apply the edits that an earlier release's removal holds

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The laptop removes the phone with a removal that is not marked as exact. A locked NAS signs a keep for the phone's later edit, and the laptop applies that.

**Cause.** A keep needs no unlocked key, and still counts against such a removal. It does nothing against an [exact cut](../exact-cuts.md).

**Not fixed.** Stored keeps must go on counting. Refusing new ones has not been tried.

**Test.** `TestALockedDeviceCannotExtendAnEarlierReleasesCut` is expected to fail. `TestALockedDeviceCannotMakeAHeldEditApply` passes, with an exact cut. Both work on replicas.
