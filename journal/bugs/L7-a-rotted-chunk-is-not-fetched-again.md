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
Once the rot is known, reads now fail without touching it. `TestReadsOfARottedSnapshotDoNotKeepTheDeviceOffline` was seen to fail before. A rotted seal or spine still fails the step when it is read.

**Limits.** Nothing looks for rot unasked. With no sound copy anywhere, the read and `backup` go on failing.

**Test.** `TestARottedChunkIsFetchedAgainHoweverItIsFound`, which replaces the known-bug test with six ways of finding it, and a restart before the sync.

**Cost.** Reading an attachment and `Verify` now hash each chunk; not measured. One new key in the store, which earlier releases ignore.
