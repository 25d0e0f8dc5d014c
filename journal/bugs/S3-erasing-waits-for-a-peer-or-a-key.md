# Erasing waited for the key of a snapshot

State: fixed

The first of the two waits below is no longer a fault. History is now [erased only by agreement](../erasing-by-agreement.md), so it waits for any absent device until that syncs or is removed, and the seven days are no longer promised.

**Found by** a reading of the waits for [absent peers](S3-erasing-waits-for-an-absent-peer.md), and the simulator (`--turns`, seed 38).

**How it shows.** A purged value stays on disk past its seven days in two cases.

| While | The device says | It ends when |
|---|---|---|
| no peer has the device's own edits up to the purge, as when the only other device is in a drawer | that edits are local-only | a peer syncs, or the owner removes the absent ones |
| it has holes under a snapshot whose key no present device has | that something cannot be read | a device with the key is unlocked, or after `recover --keep-others` |

A device with provisional edits likewise waits until some peer is present.

**Cause.** Both waits prevent a loss. A device that erased edits which only it has, and was then removed, would leave them only in a void snapshot (`erases-nothing-that-only-it-has`).
A checkpoint over holes gives up edits that the unread snapshot may have (`only-the-paper-key-opens-a-snapshot`).

**Considered, not tried.** Erasing if the only local edits are purges would seldom apply. Keeping the local edits and erasing the rest needs a checkpoint that has the purge and not its author's earlier edits, which the format cannot say.

**The first wait is itself a promise.** [The manual](../../docs/spec/history.md#erasing) says that a device never erases while an edit of its own in the set is on no peer. The purge is such an edit, and is in the set.
So with the only peer away, no rule keeps both that promise and the seven days.

**Tried: ending that wait after the seven days.** In a scratch build, 150 seeds each of plain, `--turns` and `--tangles` scripts gave the same results as before.
With the device then removed, a peer that had taken its checkpoint first still held its one new password, now by salvaging. By a reading, the device's purges and the values that it had replaced meanwhile would be lost, since a snapshot shows neither as held.
It was not taken: it breaks the other promise, and trades a value on disk for a lost edit.

**Fix of the second wait** (`summary/keyless.go`). Once the key has been missing for seven days, the checkpoint for a purge leaves out the holes, and all that their authors wrote later. It gives up nothing.
The rest is erased by agreement, and the two snapshots are joined when the key comes. This is not done if the device's own chain has a hole, beside a second unusable snapshot, or in a vault that began in format version 1.

**What is left.** The unread snapshot stays. It may be the only copy of edits that apply, and nobody who cannot open it can take a purged value out of it, or tell that it has none.

**Tests.** The scenarios `erasing-waits-for-the-only-peer` and `erasing-goes-around-a-missing-key`, which failed before.

**Cost.** One more checkpoint when the key comes.
