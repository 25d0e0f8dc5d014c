# Renewing a disk that was put back, before it has synced, suspends the devices paired since

State: open

Found by a model tester (the operator's tools).

**How it shows.** A whole disk is put back, with the second copy of the head, so the device cannot know. The owner runs `renew` or `recover --keep-others` before any sync. Devices that it had paired since the copy
are suspended, their edits are held, and a server list that it had set is undone. Nothing is lost: the devices say so, `devices approve` brings them back with their edits, and `servers set` the list.

**Cause.** As in [the case that the device can notice](W-recovery-of-a-restored-folder-suspends-others.md), the old identity is removed with a cut that lacks its forgotten acts.

**Why it is open.** To every other device, such an act looks like one that a thief signed with the old keys after the renewal, which must not count. Peers that held the act in time could vouch for it, as keeps do for edits.
That changes the membership rules, and was not tried. Refusing until a peer has been heard would stop the renewal of a device whose peers are gone.

**Test.** `TestRenewingADiskThatWasPutBackLeavesTheOthersPaired`, which passes while the bug shows.
