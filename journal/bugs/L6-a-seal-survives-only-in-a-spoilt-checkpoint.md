# Edits of version 1 vanished when only a spoilt checkpoint had read their seal

State: fixed

**Found by** the simulator (`--upgrades`, seed 920153), as a failure of `converge`.

**How it showed.** A device was removed after its seal's header had reached the remover, and before its pack did. Cut off, it erased the seal in favour of a checkpoint, which the removal later spoilt. It came back by the paper key.
Its unsynced edits of version 1 were then gone on every device. In one stored vault an older password showed, and nothing was held.

**Cause.** What a spoilt snapshot has is salvaged only for holes. The seal stopped being one when a peer gave its bare header, or a checkpoint that had missed it.

**Fix** (`internal/replica/lostseals.go`). An unlocked device searches each unusable base that has read more of version 1 than the active checkpoints. It writes held copies of the values that the records know nothing of.
It does not erase that base first. Nor does a locked device that erased the seal itself, which asks to be unlocked. A purge in such a seal is [still not carried over](S3-a-purge-in-a-lost-seal-is-dropped.md), since no snapshot names it.

**Wrong guesses.** I first took it for the attic's fault, but the seal does not count as lacked, so nothing asks for it there. Keeping it a hole would make devices wait for peers to have the same holes, which those with the header never have.

**Changed tests.** `converge` required every seal that a peer had ever read, which no device can give here. With that demand simply taken out, no other check saw the loss. So it now lets a seal be lacked only if no survivor can read it
or uses a checkpoint that did, and the device shows or holds each of its values that nothing has replaced.

**Tests.** `upgrade-seal-only-in-an-invalidated-checkpoint` fails 3 of its 20 seeds without the fix, under the changed check. `TestALockedDeviceKeepsTheOnlySnapshotOfASeal` fails without the wait.

**Cost.** One local flag for each checkpoint, and one more merge of such a base. Not measured.
