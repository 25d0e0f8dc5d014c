# Renewing a disk that was put back, before it has synced, suspends the devices paired since

State: fixed

Found by a model tester (the operator's tools).

**How it shows.** A whole disk is put back, with the second copy of the head, so the device cannot know. The owner runs `renew` or `recover --keep-others` before any sync. Devices that it had paired since the copy
are suspended, their edits are held, and a server list that it had set is undone. Nothing is lost: the devices say so, `devices approve` brings them back with their edits, and `servers set` the list.

**Cause.** As in [the case that the device can notice](W-recovery-of-a-restored-folder-suspends-others.md), the old identity is removed with a cut that lacks its forgotten acts.

**Fix.** A peer, locked or not, lists in a keep the pairings and server lists that it had stored before the cut. The folder, once unlocked, approves those devices and sets that list again (`internal/replica/forgotten.go`).
The rules of membership are as they were, and the approvals fall with the folder if that is a thief's.

The peer does not go by the cut's own time, or a fast clock would let in a thief who uses the old keys afterwards. It takes the earliest time that the new identity's statements prove.

**Not chosen.** Letting the keep count by itself: a stolen locked device could then admit. Letting the peer approve: a thief could get his machine approved by renewing an old copy, and it would outlast his removal.

**Wrong guess.** A forgotten act was first known by a number above the cut's. The renewal itself uses that number again.

**What is left.** It needs a peer that the restored disk knows, and that had the pairing for longer than their first exchange takes. If the newcomer is the only other device, it is suspended until `devices approve`: its own word is just what a thief's machine would say.
A thief who has both the old keys and a paired, locked device can have a machine approved, which is announced.

**Tests.** The scenarios `renewed-after-an-unnoticed-restore`, `recovered-after-an-unnoticed-restore` and `old-keys-pair-after-a-fast-renewal`.

**Changed tests.** `TestRenewingADiskThatWasPutBackLeavesTheOthersPaired` passes, but only while an exchange is quicker than its set-up. The scenarios have the same steps on a simulated clock, and also check the edit and the list.

**Cost.** One keep for each peer, and one act for each thing forgotten, only after such a restore. The devices are suspended until the folder has synced and is unlocked.
