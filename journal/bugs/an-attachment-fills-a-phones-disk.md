# An attachment fills a phone's disk

State: open

**Found by** a model tester, with the unchanged web app in Chromium and Firefox on a small disk.

**How it showed.** With 40 MiB free, a file of 80 MiB arrived, and the disk went to about nothing. Saves then failed. Where Chromium had not promised to keep the storage, it erased the vault, so a local-only edit would have been lost.

**Cause.** `indexeddb.Database.Space` takes the quota less the usage for the free space. Browsers work the quota out from the disk's size, so that no site can tell how full it is. They said 1,024 and 136 MiB.

**What would end it.** Neither was built.

- A ballast entry that is dropped at the first failure. The disk would still be full for a moment, which is when Chromium erases.
- Fetching large attachments in a browser only when asked. That removes the cause, but a browser would no longer hold the whole vault, so backups, retiring and the words "in step" must all allow for that.

A vault that a full disk has closed [now opens again by itself](browser-stays-closed-after-a-full-disk.md).

**Test.** `TestAttachmentsLeaveRoomOnADiskThatTheBrowserHides`, which is expected to fail.
