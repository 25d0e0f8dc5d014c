# A removed device's late edit can still apply, and is then in doubt

State: open

**Found by** the model that made devices [refuse false keeps](a-locked-devices-keep-applies-held-edits.md) and [doubt edits past a cut](a-late-edit-stays-under-an-agreed-checkpoint.md).

## Fixed: clocks excused the doubt

After a recovery, a renewal, a removal by the paper key or a suspension, an edit past the cut cast no doubt if the remover's clock was fast, or the keeper's slow, or the keeper was stolen. A thief's value was then a plain answer.
Now every edit past a cut is doubted, and no clock is read. That was once rejected for its price: after a recovery from a copy that is older than an agreed checkpoint, reads exit 7 until one `forks ack`.
`TestAFastClockOnThePaperKeyHidesNoLateEdit` was expected to fail, and passes.

## Fixed: a false keep got in through any restored or new device

Such a device could not know whether it had agreed, so it took a stolen locked device's keep, and the held edits applied everywhere. That was filed as a limit. A second reader, a model, showed that the bytes were the same only because a keep carried no proof.

Now a device stores the statements by which it erased, and a keep carries them. The receiver wants the remover's, and its own if it would have been asked. Without them it refuses the keep and asks the owner.

| Other rule | Why not |
|---|---|
| Refuse every keep that the device cannot confirm by itself, and ask | Built and run. True keeps were refused too: 3 scenarios and 5 tests of the library failed, and those devices take nothing more from the keep's signer until `forks ack`. The edits under a true keep are erased, so nothing else can refill them |
| Demand only a checkpoint that stands for the edits | The thief who made the edits can write one |
| Take any other device's statement as proof | One that has not heard of the removal uses the thief's checkpoint in good faith. A test holds this |
| Demand every paired device's | One that was paired after the erasing has none, and nothing but a clock says which those are |

**A fault of the first version.** It wanted the word of any remover. But one that was out when the others erased was never asked, and 3 of 200 random scripts with frequent checkpoints raised a false alarm.
So only a folder that was never removed, suspended or recovered must have agreed. The scenario `keep-against-a-removed-remover` failed 6 seeds of 10 without that.

**Cost.** A statement of each peer beside each base, up to 128 KiB. If 0.7.0 did the erasing, a true keep has no proof, and a device that cannot confirm it needs one more `forks ack`.

**Tests.** `TestARestoredDeviceAndANewcomerRefuseAKeepWithoutProof` and `TestAKeepIsProvedOnlyByTheRemoversWordOnItsCheckpoint` fail without the fix.

## Open: a new device, and a cut whose signer gives no proof

A false keep still gets in if both of these hold:

- The receiver has not been in step with the stolen device since its own pairing, or since the last approval or roll.
- The cut came with a renewal or a recovery, whose keys were never asked, or from a folder that has been out, or is older than 0.6.0. Or the thief has keys of the remover's folder, and can sign its word.

A second stolen device can also pass a keep on, and that is not judged again.
The first rule in the table would end the former, at the price of a stalled sync after each recovery from a backup that is older than an agreed checkpoint.

**The safe side.** Every device on which the edit applies, a newcomer too, doubts every value: reads exit 7, `run` starts nothing, and no backup is replaced, until the owner has looked.
Remove every stolen device, also a locked one, and look at `keystead log --device` for each.

**Test.** `TestAFalseKeepPastARenewalIsRefusedOrInDoubtEverywhere` holds the doubt, and is expected to fail in its wish for a refusal.
