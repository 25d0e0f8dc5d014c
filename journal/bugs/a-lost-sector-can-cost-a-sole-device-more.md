# Damage to both copies of an act or a seal costs more than was in them

State: open

**Found by** the tests of [salvage](../salvage.md), and model testers.

**How it shows.** It takes damage in two places, or in one before this release first wrote to the folder.

- Without a key grant, the records that need it cannot be read. Without the genesis or the device's own admission, the store is refused, even if it has a peer.
- After a lost admission a newcomer cannot check the history. After a lost removal that device shows as paired, and the alarm says to look.
- Bundles do not bring back a lost act.
- A sole device that has lost a seal of format version 1 can read and export its later edits, but not save, back up or recover.

**Cause.** Other entries depend on those.

**Not fixed.** The bytes are gone, and every part assumes a roster with this device in it. Keep a second device, or a backup.

**Fixed.** One lost sector used to cost a sole device its whole snapshot. [Now](../a-lost-base.md) it costs none of it, and the loss of both copies of a piece costs the records in that piece.

**Test.** `TestAFolderOpensWithoutAnActThatHadNoSpare` and `TestAFolderIsRecoveredWithoutItsSeal` are expected to fail. `TestNoOnePageCostsASoleDeviceItsSnapshot`, `TestASoleDeviceKeepsItsRecordsWithoutTheEntryOfItsBase` and `TestALostPieceOfASnapshotCostsOnlyItsRecords` hold what is fixed.
