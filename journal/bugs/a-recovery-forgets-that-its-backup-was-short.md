# A recovery forgot that its backup was short

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After `recover --backup SHORT --keep laptop`, `get` gave an old password with no warning, and `backup --force` replaced a fuller file with one that `backup verify` passed.

**Cause.** The backup's note was printed once. The recovery dropped it, with all that the writer knew of its peers.

**Fix.** For each peer that the note calls ahead, the recovery keeps that peer's last statement, once its signature is checked. So the doubt ends exactly as it would have on the writer. A noted move is read from the records at once. For any other lack that the history does not show, the device counts as restored while it has a peer. Keeping the note itself was not built: it has no tips, so nothing could tell when the edits had come through a third device.

**Test.** `recover_short_backup.txt`, `restored_offline.txt`.

**Cost.** Reads on a device that counts as restored exit 7 until a peer has answered.

**The rest.** A recovery that removed the devices which had the edits was left with no doubt, so `backup --force` could still replace a fuller file. It now raises an alarm, and the doubt `lost` lasts until `forks ack`. The same transcript tests that.
