# Damage to both copies of an act or a seal cost more than was in them

State: open

**Found by** the tests of [salvage](../salvage.md), and model testers. It takes damage in two places, or in one before 0.7.0 first wrote to the folder.

## Fixed

One lost sector used to cost a sole device its whole snapshot. [Now](../a-lost-base.md) it costs none of it, and the loss of both copies of a piece costs the records in that piece.

Without the genesis or the device's own admission, a folder was refused, and gave none of its records. Every part assumes a roster with this device in it.
`export`, and `ExportRemains` in the library, now read such a folder with no roster (`recovery/salvage/glean.go`). They open its grants with the passphrase, merge the bases and edits that decrypt, and always warn.
An edit past the cut of any removal that is left is held, and so left out. Seals of format version 1 are not read.

| Not chosen | Why |
|---|---|
| A stand-in for the lost act | Its hash is the vault's name, or its keys are a device's, so each check of either would need an exception |
| Opening the remains as a new vault in memory | `status`, `sync` and `backup` would then speak for a vault that does not exist |

## A limit: a lost key

Without any copy of a key grant, the records under that key cannot be read. The folder then has what one has that was never given the key, so whatever opened the first would open the second. Reads warn, and a peer grants the key again.

## What is left

No value is lost in these, and none answers wrongly.

- A sole device that has lost a seal of format version 1 can read and export its later edits, but not save, back up or recover.
- After a lost admission a newcomer cannot check the history. After a lost removal that device shows as paired, and the alarm says to look. Bundles do not bring back a lost act.

**Tests.** `TestAFolderIsRecoveredWithoutItsSeal` is expected to fail. `TestAFolderThatIsRefusedForALostActStillGivesItsRecords` replaces a test that wanted such a folder to open.
`TestNoOnePageCostsASoleDeviceItsSnapshot`, `TestASoleDeviceKeepsItsRecordsWithoutTheEntryOfItsBase` and `TestALostPieceOfASnapshotCostsOnlyItsRecords` hold the rest.

## An attempt at the lost seal

The salvage was made to drop a seal that has lost a chunk, as it strands a broken base, on a sole device and in a recovery. In the test's folder, which has no edit since its upgrade, `recover` then worked, and so did a save and a backup, with an alarm and a doubt. It listed none of the 12 records.

**Not kept.** By a reading, it gives up the seal's sound chunks with the lost one. And the recovery's cut, which is for good, would name none of that device's edits of version 1, so they would not apply if a peer brought the seal back. To refuse loses nothing.
A fix has to carry the sound chunks, as is done for a base, and a stored entry for that does not exist.
