# A damaged attachment is not fetched again from a peer

State: open

**Found by** a reading: the [fix of `doctor`](L7-doctor-misses-a-rotted-chunk.md) names it as left.

**How it shows.** One bit of an attachment rots on disk. Reading it fails with an error, however often the device syncs with a peer that has it whole.

**Cause.** The chunk is still in the store, so it does not count as missing.

**Tried.** Nothing yet.

**Test.** `TestARottedChunkIsFetchedAgainFromAPeer`.
