# A stolen locked device could apply the edits that a removal holds

State: fixed

**Found by** a model that read the known limits. Tests then reproduced it.

**How it showed.** The laptop removes the phone. A locked NAS signs a keep for the phone's later edit, and the laptop applied that, with only an announcement.

**Cause.** A keep needs no unlocked key, and nobody checked its claim that all devices had agreed.

**What failed.** With no keeps from locked devices, a restored disk that removes a device is not refilled by a locked peer: `locked-peer-refills-a-restored-remover` then failed 6 seeds of 10.

**Not built.** A keep that carries the remover's signed agreement. The paper key and a renewed device have signed none, and 0.6.0 has kept none, so true keeps would be void.
A device that stores a keep and ignores it would show other records than a newcomer with the same history.

**Fix** (`reports/alarms/falsekeeps.go`). Agreement includes the receiver, which knows what it has used. It refuses a keep for anything else from its signer, and raises `contested`. The edits stay held.
Like the allowance, this judges nothing that another peer passes on, so all honest devices end with the same acts.

**What is left** is [open](a-late-edit-can-still-apply.md). A device that was restored, or has never been in step with the signer, has the same bytes whether the keep is true or false. It takes the keep, and [every device then doubts every value](a-late-edit-stays-under-an-agreed-checkpoint.md),
unless the removal is a renewal's, the paper key's, or older than 0.6.0, or the edits are a suspended device's.

**A fault of the first fix,** found by a model tester. A device that had been removed and was brought back refused a true keep, for a checkpoint that nobody had asked it about.
After an approval or a roll, a device now judges a peer's keeps only once it has been in step with that peer again. `TestADeviceThatWasOutTakesATrueKeep` shows that.

**Tests.** `TestALockedDeviceCannotExtendAnEarlierReleasesCut` and `TestALinkKeyCannotExtendAnExactCut` were expected to fail. `TestWhatAFalseKeepAppliesIsInDoubt` has the rest.

**Cost.** A disk that was put back and has not noticed refuses a true keep, and takes nothing more of that signer's until `forks ack`. Two bytes of state for each peer.
