# A removal said nothing of what the thief had changed

State: fixed

**Found by** a model that tried the page.

**How it showed.** A stolen tablet changed one record and purged another. A daemon at home took both in before the owner removed it. Nothing was held, so nothing asked for his attention.

**Cause.** A removal showed only what it had cut off. `log --device` had the rest, for an owner who had read the guide.

**Fix.** `RecentChanges` lists the edits and purges of a device, and of its folder's earlier keys. `devices remove` shows them. At a terminal it offers to undo all, or those since a time, and then the purges with the paper key. Otherwise it prints the `undo` command.

An edit counts by when it reached this device. Its own date would not do, since the thief sets his clock. The cost is that a device which was away for long also lists the owner's older edits, with their dates, and [asks about them apart](a-new-device-undid-the-owners-older-edits.md).

**Tests.** `TestTerminalUndoesWhatARemovedDeviceChangedAndKeepsTheOwnersMachine`, `TestRecentChangesHasAnEditThatAThiefBackdatedOrMadeUnderEarlierKeys`, and beside a daemon the transcript `thief_leftovers.txt`.
