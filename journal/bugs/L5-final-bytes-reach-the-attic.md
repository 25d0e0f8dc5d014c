# A value purged with `--now` can stay in the attic, inside a peer's snapshot

State: fixed

**Found by** a reading: the [fix of `purge --now`](L5-purge-now-ends-the-wrong-purges.md) names it as left.

**How it showed.** A device makes a purge final while it is away for over a week, and its peers erase history meanwhile. It then takes their snapshot, which still has the record, and later moves that to its attic.
`undo --paper` passes over the record, but for 30 days the paper key opens its bytes there. A later seal of version 1 that also has new edits can bring them likewise.

**Cause.** That snapshot or seal is the device's only copy of other edits, whose purges may yet be undone. A locked device cannot take it apart.

**Fix** (`internal/replica/final_trim.go`). Such a snapshot goes to the attic without the changes from under the line, sealed anew. `undo --paper` passed over just those, so it finds all that it did.
A locked device waits to erase until it is next unlocked, and meanwhile `purge --now` says that the store still has the history.

**Left.** The seal, which was [fixed later](L5-a-later-seal-takes-final-bytes-to-the-attic.md): its edits and snapshots are in version 1's form, and there was no time to trim those.

**Tests.** `TestAPeersSnapshotGoesToTheAtticWithoutWhatIsFinal`, which is the known-bug test with a locked run added, and `TestAPurgeIsUndoneFromATrimmedSnapshot`, seen to fail when the trimmed pieces are not read.
`TestAPurgedPasswordLeavesNoBytesOnAnyDisk` searches the raw bytes of every file of every device with every key, in eight situations, after `purge --now` and after 30 days. It found nothing more.

**A false lead.** The first test failed 20 of 20 runs when `Upkeep` read the clock before erasing, so the fix seemed to rest on a stale clock. But the rig stamped each letter with its reader's last reading, of the day before.
The peers then never seemed in touch and never erased, so there was no snapshot to trim. The rig now ticks as the scheduler does. The test passes with and without that extra reading, and fails without the trimming.
On the real programs, with three daemons whose dates were shifted over nine days, no key opened the password in any file of the device. A locked one kept it in its store until it was unlocked. A build without the trimming had it in the attic.

**Cost.** That wait. A trimmed snapshot is no longer its author's, so this device cannot take it back whole if a later checkpoint turns out to be spoilt; the peers that erased its edits can. Earlier releases ignore the trimmed pieces.
