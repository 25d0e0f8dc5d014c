# A damaged attachment is not fetched again from a peer

State: fixed

**Found by** a reading: the [fix of `doctor`](L7-doctor-misses-a-rotted-chunk.md) names it as left.

**How it showed.** One bit of an attachment rots on disk. Reading it fails with an error, however often the device syncs with a peer that has it whole.

**Cause.** The chunk was still in the store, so it did not count as missing. A peer that asked for it also failed the device's step, each time.

**Fix** (`internal/replica/rot.go`). A chunk that fails its checksum or its hash is noted in the store and asked for again. A read, `doctor`, `status --check`, `backup`, and any step that fails on damage all note it.
The note is stored because, with no daemon, another process does the sync. Each start reads the noted chunks again, so a fault that passes costs nothing.

- The bytes stay until a sound copy replaces them or nothing names them. Deleting them would be simpler, but they may be the last copy.
- Part of an attachment counts as missing, so the device stops acknowledging it and peers leave it in the mailboxes.
- Part of a snapshot or seal is asked for, but does not count as missing. Otherwise the checkpoint would be unusable, and the records would go on without it and might give up its edits. They fail to be read instead.

**A first version failed** on the real programs: each read of a rotted snapshot failed the step, which takes a device offline for 5 s, so an app that kept reading kept it from ever fetching the chunk.
Once the rot is known, reads now fail without touching it. `TestReadsOfARottedSnapshotDoNotKeepTheDeviceOffline` was seen to fail before.

**A second version served only attachments and the snapshot in use**, and only by a live path. A model tester (the store) showed four cases:

| Case | Cause |
|---|---|
| `rotted-spine-stops-all-sync` | each upkeep read the spine, which failed each step. That reader was new |
| `rotted-old-snapshot-wedges-device` | erasing read the rotted piece for the attic, and peers had erased it |
| `rotted-chunk-is-not-asked-for-by-mailbox` | rot made no news, so no statement was deposited; a snapshot's chunk counted as spare, so `sync` exited 0 |
| `rotted-purged-file-blocks-backups` | only a chunk that an edit or a base named was asked for |

**The rule now.** Every rotted chunk that is still stored is asked for, and is news for every peer at each start. Known rot is not read:

- Work that can do without a chunk uses `chunkIfSound`, which notes rot and fails nothing: serving a peer, filling the attic. So a sponsor with unnoticed rot pairs a newcomer. A backup leaves out known rot that only the attic needs.
- Work that needs it is put off. While the records or a spine rest on rot there is no upkeep and no new checkpoint. While any snapshot, seal or spine has rotted, new checkpoints go unchecked, as on a locked device. While an index has, no chunk is dropped.
- What a start reads (indexes, summaries, and seals if a device was removed) is checked first, or it could never be noted.
- A block of a spine that peers have erased is packed anew from their later spine, and its hash proves it.

Testing every chunk in turn found three more readers (the sponsor warning and the local-only mark of each `get`, and version 1's lineage at each start), and a deposit that already held the chunk and was never read again.
[One reader is left](L7-a-rotted-spine-beside-a-lagging-peer.md).

**Limits.** Nothing looks for rot unasked. With no sound copy anywhere, the read and `backup` go on failing, and a device with a rotted spine erases nothing. While a spine has rotted, `get` calls erased edits local-only.
A piece that has rotted by the time it is erased is missing from this device's attic. A bundle is not known to bring a snapshot or a spine again; that was not tried.

**Test.** `TestARottedChunkIsFetchedAgainHoweverItIsFound`, which replaces the known-bug test with six ways of finding it, and a restart before the sync. `rot_kinds_test.go` rots each chunk of two vaults in turn, and `TestARottedIndexIsFetchedAgainAndCostsNoAttachment` an index.

**Cost.** Reading an attachment, sending a chunk and `Verify` now hash each chunk, and a start hashes those that it reads; not measured. One new key in the store, which earlier releases ignore.
