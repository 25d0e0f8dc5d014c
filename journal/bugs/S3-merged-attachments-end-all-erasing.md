# Past 16,384 chunks of attachments, no purge is ever erased

State: fixed

**Found by** a model tester (sizes): `merged-attachments-end-all-erasing`.

**How it showed.** Two devices, apart, each import 9,000 small attachments, which is within the limit. They meet, and the owner purges a password. It stays on both disks, and a device that is paired later is sent it. `status` and `doctor` say that all is well.

**Cause.** `WriteCheckpoint` returned without a word when a checkpoint would name over `MaxChunksPerCheckpoint` chunks. The limit on saving counts only what that device sees, and no held attachment.

**Fix** (`internal/replica/chunkindex.go`). A checkpoint that would not fit lists its attachments in an index: up to 64 chunks of plain hashes, at the start of its snapshot's. That is 524,288 attachment chunks, more than 32 devices can add while apart.
It also serves when many past devices fill the header. Every other checkpoint is as before.

**The hard part was 49c67af**, which would take such a checkpoint to name no attachments, and erase them. So the index is announced in the list of the snapshot's keys, by an ID that no key has. That release then never uses or checks it, and keeps its history.

| Not taken | Why |
|---|---|
| A higher limit | A revision holds about 19,000 hashes, and 49c67af would refuse it and all that follows |
| A new field for the index | 49c67af ignores it: locked, it erases; unlocked, it raises `disputed` |
| Naming the rest in later edits | A device that has the checkpoint and not those edits would drop the chunks |

**Beside 49c67af**, with real programs and 18,000 chunks: edits went on both ways, with no alarm, and neither erased. After its upgrade both did. A newcomer and a recovery from its backup had the attachments, and all three exports had 18,000.

**Limits.** A device on 49c67af that needs such a checkpoint, being new or a week behind, has holes until it is upgraded; this was read, and not run. A rotted chunk of the index stops the device's writes, as damage to the history does.

**Test.** `TestAVaultWithMoreChunksThanAHeaderNamesErasesAPurgeAndNoAttachment` replaces the known-bug test, which only asked for a checkpoint.

**Changed tests.** The replica tests' `tell` now also bounds a letter of chunks by its size, since 64 full ones passed an envelope's.

**Cost.** A change of format, only in vaults that could write no checkpoint before.
