# Past 16,384 chunks of attachments, no purge is ever erased

State: open

**Found by** a model tester (sizes): `merged-attachments-end-all-erasing`.

**How it shows.** Two devices, apart, each import 9,000 small attachments, which is within the limit. They meet, and the owner purges a password. It stays on both disks, and a device that is paired later is sent it. `status` and `doctor` say that all is well.

**Cause.** `WriteCheckpoint` returns without a word when a checkpoint would name over `MaxChunksPerCheckpoint` chunks. The limit on saving counts only what that device sees, and no held attachment.

**Tried.** Nothing yet.

**Test.** `TestAPurgeIsErasedAfterTwoLargeImportsHaveMerged`.
