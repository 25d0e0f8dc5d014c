# A device that was refilled kept a false doubt

State: open

**Found by** a model tester, on the real programs. It came with [an earlier fix](new-keys-or-a-newcomer-end-a-sole-devices-doubt.md), and was in no release.

**How it showed.** A folder is put back, and its only peer refills it. The owner later removes that peer, renews, and pairs another. Both devices had the doubt `lost`, and `backup --force` replaced no file.

**Cause.** The doubt followed from the alarm and from having no peer. Nothing recorded the refill.

**Tried.** Storing that every peer has refilled the device ended the false doubt. It was left out because `TestARecoveryFromBeforeAPurgeBringsNoRecordBack` timed out in the one full run. That test proved [to be wrong](../changed-tests.md), so [the fix](../../lab/trials/refilled-device-keeps-no-doubt.patch) wants only a whole run.

**Tests.** `TestARefilledDeviceHasNoDoubtOnceItIsAlone`, expected to fail. `TestARefillDoesNotCountForALaterRestore` guards the other side.

**Tried and undone.** Keeping the doubt until an awaited peer answers passed this bug's script. Four of the simulator's scenarios then failed with false alarms (`unrefilled`, `recovered-short`). Whether the alarms or the checker were wrong was not traced. The code is in `lab/trials/doubt-until-an-awaited-peer-answers.patch`.
