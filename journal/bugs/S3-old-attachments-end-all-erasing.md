# Enough old attachments ended all erasing, without a word

State: fixed

**Found by** the model that made snapshots keep every old value, by arithmetic. It was not run on the real programs.

**How it shows.** A script replaces a small attachment once a minute. After a year the history names more than the 524,288 chunks that a checkpoint can list. None is written from then on, so no purge is erased, and nothing says why.

**Cause.** The limit on saving counted only present attachments.

**Fix** (`internal/records/keptchunks.go`). `attach` refuses a file that would take present and earlier attachments past 262,144 chunks, and says to purge a history. Restoring, accepting and importing are not refused, so the owner can still get at an old file.

Values had no such limit, and a snapshot of over 4 GiB does not fit a checkpoint either. A vault now refuses saves, but not purges, while its last snapshot takes over half of what one can name (`compaction/summary/index.go`).
A larger checkpoint was not built: every unlock merges the snapshot in memory. Devices can still pass the limit by saving 2 GiB between two checkpoints.

**What remains.** Devices that are apart each count for themselves, so three that each save over 175,000 chunks before they meet can still pass what a checkpoint lists. `purge --history` is the cure. The device that owes the checkpoint for a purge stores that it did not fit, so `status` and `doctor` say so there, locked too. They do not say which records are the largest, and a next purge clears the word until the checkpoint has been tried again.

**Test.** `TestEarlierAttachmentsCannotOutgrowACheckpoint`, `TestOldValuesCannotOutgrowACheckpoint`, and `TestStatusNamesACheckpointThatIsTooLarge`, of which the last two lower the limit to a few chunks. No vault of the real size was tried.
