# A recovery from a removed device's backup missed the later servers

State: fixed

**Found by** a model, while it traced seed 23663 of [the check of left edits](../checking-left-edits.md). It was not tried on the real programs.

**How it showed.** A laptop is lost and removed. The vault takes other servers, and an edit is left there. All devices are lost, and the laptop's backup is recovered. Its `sync` succeeds without the edit, and it has no doubt.

**Cause.** The slots on the old servers say where the vault has gone. But their heads were not for the removed laptop, and had no parts. So they were not for the paper key either, and no sweep copied them.

| Option | Verdict |
|---|---|
| Put the list in the word of removal, which the backup opens | No. A thief would learn the new servers |
| A recovery copies every slot that does not open | No. Most have nothing, and [raised a doubt that nothing ended](../every-device-sweeps.md) |
| **Such a head is for the paper key too, and its slot has a part of one byte** | Taken, once the vault has removed a device |

The recovered device then has the doubt `sealed`. The paper key opens the head, and a second use opens what lies on the later servers.

The seed itself then still failed: it backs up the recovered device, and recovers that. A backup has the copies and no sweep, so the lead was dropped with them. Such a slot is now copied again.
Then the copy from the later servers was dropped, since its writer had a later head on the earlier ones, which opened. A head that only tells of edits no longer ends a copy. To forget all word of writers at each new lead was tried first, and did not help. The scenario is `a-backups-copy-leads-to-the-later-servers`.

**What it leaves.** No slot leads on from an offer that has ended, and those of 0.8.0 lack the mark.

**Test.** The scenario `a-removed-devices-backup-finds-the-later-servers`. **Cost:** about 100 bytes in each visit to an earlier list.
