# A copy of a running folder lacked its last saves, and said nothing

State: fixed

**Found by** a model's reading, and shown by a test that was expected to fail.

**How it showed.** A backup program copied `vault.tail` and `vault.db` at different moments, or the tail was folded and overwritten while it was being read. The copy opened with no alarm, and lacked confirmed saves.

**Cause.** The sign in `vault.db` said only that its generation had a record. Any first part of a tail looked whole.

**Fix** (`store/tailsign.go`). The sign has the tail's length, and follows each record. A tail that ends before it raises `restored`, and is not added to.
A `vault.db` that changed while it was being read fails its audit, and is [salvaged](../salvage.md).

**Not taken.** A flushed flag, and an alarm whenever a flagged store is found in another file. Every whole copy would raise it, and so would each kill on a file system whose files have no lasting number.
Dropping the tail would not make a copy of a live bbolt file whole.

**Left.** A backup program that passes over both files, since their sizes and whole seconds are unchanged, keeps its earlier copy, which is a true earlier state.
The sign is not flushed, so it can lag on a disk that is copied after a power cut. That disk is not running, and its copy is whole unless a file is left out.

**Tests.** `TestACopyOfARunningStoreHasAllThatWasConfirmedOrKnows` reads the files piece by piece in any order. Before the fix its copy 72 had 1,715 of 1,722 confirmed saves, and looked whole. `TestACopyOfAnOpenFolderWithAnOlderTailSaysSo` now passes.

**Cost.** One write of 16 bytes, with no flush, for each small commit. `BenchmarkCommit`, in turn on a busy machine: 441, 328 and 468 µs before; 496, 430 and 521 µs after.
