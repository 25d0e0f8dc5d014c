# A removed device's late edit can still apply, and is then in doubt

State: open

**Found by** the model that made devices [refuse false keeps](a-locked-devices-keep-applies-held-edits.md) and [doubt edits past a cut](a-late-edit-stays-under-an-agreed-checkpoint.md).

## Fixed: clocks excused the doubt

After a recovery, a renewal, a removal by the paper key or a suspension, an edit past the cut cast no doubt if the remover's clock was fast, or the keeper's slow, or the keeper was stolen. A thief's value was then a plain answer.
Now every edit past a cut is doubted, and no clock is read. That was once rejected for its price: after a recovery from a copy that is older than an agreed checkpoint, reads exit 7 until one `forks ack`.
`TestAFastClockOnThePaperKeyHidesNoLateEdit` was expected to fail, and passes.

## Open: a false keep gets in

A stolen locked device's keep gets in through a device that was once restored, or that has not been in step with it since its pairing or the last approval or roll. The held edits then apply everywhere.

Take two histories. In one, the device agreed to a checkpoint with the edit, the keeper erased, and the device was then put back. In the other it never agreed, was put back to the same day, and a thief signs the same keep. It has the same store and the same keep in both.

| Other rule | Why not |
|---|---|
| Refuse every keep that it cannot judge | Tried after a roll: a device refused a true one, and stalled. The edits under a true keep are erased, so no peer can refill it |
| Demand the members' signed agreements with a keep | Not built. It would narrow this, but stores that erased under 0.6.0 have none and must still sync, and a thief would claim to be one |

**The safe side, in both.** Every device on which the edit applies, a newcomer too, doubts every value: reads exit 7, `run` starts nothing, and no backup is replaced, until the owner has looked.
Remove every stolen device, also a locked one, and look at `keystead log --device` for each.

**Test.** `TestAFalseKeepThatARestoredDeviceTakesIsInDoubtEverywhere`.

**Second reading.** A model that wrote none of this finds that it is not a limit, and has opened it again. The bytes are the same only because a keep carries no proof. A true one could carry the members' signed agreements, which a locked thief cannot forge. Stores of 0.6.0 excuse that in their own vaults, and not in one that never ran it. The doubt does hold.
The test now also wishes for the refusal, and is expected to fail in that.
