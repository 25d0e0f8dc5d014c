# A new device takes a checkpoint on its author's word

State: limit

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A phone leaves a record out of its checkpoint, and its only peer is locked. A tablet that is paired after the erasing lacks the record, and has no alarm.

**Cause.** The edits are gone, so a record that was left out looks like a purged one.

**Why it is a limit.** Take two histories. In one, the phone's last edit purges the record. In the other it does something else, and the snapshot leaves the record out.
The locked peer has ciphertexts of the same sizes in both, and the tablet the same records and a hash. Signed agreements would be the same too. An alarm in one is an alarm at every honest purge.

Both take the safe side: the locked peer keeps what it erased for 30 days, and `undo --paper` lists the record there. So the lie gains a thief nothing over a purge. A device that can check objects, [for old values too](a-thiefs-checkpoint-hid-old-values.md).
Erasing only after a second device has checked would end it, and would also end all erasing beside a locked one.

A device that is being refilled is [now passed the members' signed agreements](L12-a-checkpoint-outlives-all-who-agreed.md). That does not help here, since a locked device agrees unread.

**Test.** `TestARecordThatACheckpointLeftOutComesBackAsAPurgedOneDoes` runs both histories, and requires the same of each: no record and no alarm on the tablet, and the record back by the paper key.
It replaces a test that wished for an alarm. Nothing was fixed.

**Second reading.** A model that wrote none of this finds that it is a limit, of a record that is left out. Whatever a format asked of a true purge, the unlocked author could sign, and a locked peer can read neither. The test shows the same way back in both.
