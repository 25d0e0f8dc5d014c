# A lost sector can cost a vault's only device more than was in it

State: open

**Found by** the tests of [salvage](../salvage.md), which zeroed every fourth sector of a folder.

**How it shows.** Damage of more than one byte cannot be mended. A lost part of a snapshot needs a peer. Acts [have a spare](one-lost-act-cost-a-folder.md), so one is lost only if both places are hit,
or the store was damaged before this release first opened it. Then:

- A lost key grant or part of a snapshot leaves the records that need it unreadable. Without the genesis or the device's own admission, the store is refused, even if it has a peer.
- After a lost admission the records can be read and exported, but a newcomer cannot check the history.
- After a lost removal that device shows as paired. The alarm says to look.
- A lost body of a removal, or admission of the only peer, comes back only when both devices are online together. Reads are in doubt until then.

**Cause.** Other entries depend on those. The records are not merged at all without their snapshot, so later edits, which verify, cannot be read either.

**Not tried.** Showing later edits without their snapshot.

**What to do.** Keep a second device, or a backup.

**Test.** `TestEditsAfterALostSnapshotCanBeRead` and `TestAFolderOpensWithoutAnActThatHadNoSpare`, which are expected to fail.
