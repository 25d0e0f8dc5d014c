# One lost file in Chromium's profile kept the vault from opening, or from syncing

State: fixed

**Found by** a model that deleted one file from a closed profile. Chromium keeps each large value of IndexedDB in a file of its own.

**How it shows.** If the file held a large edit, here one of 1,000 records, `Open` failed with `NotReadableError`, and no record could be read. If it held a chunk, every `Sync` failed, and the chunk was not fetched again.
A peer had both. A wrong bit in the edit's file was mended, as the spec says.

**Cause.** The error was passed on as a failure of the browser, so nothing took it for damage. And one lost value fails the whole request for a range.

**Fix.** A lost value is read as empty, and so fails its checksum. A range that fails this way is read key by key, and still fails if no value turns out to be lost, since such a read is not of one moment.
With the same files deleted, the vault opens, and one sync brings back the edit or the chunk.

**Test.** `TestAValueThatTheBrowserHasLostIsDamage` plants the error, and failed before. Firefox's files were not damaged.
