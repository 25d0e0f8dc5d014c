# A failed flush of the tail, and a later power cut, lost the vault

State: fixed

**Found by** two model testers, one by reading and one with `failed-tail-flush-then-power-cut-loses-the-vault`.

**How it showed.** Flushes failed until a daemon stopped. The next daemon confirmed a save, and the power failed. The store was then refused as damaged, and without its tail it lacked two confirmed saves.

**Cause.** After a failed flush Linux marks the pages clean and goes on showing them. The next process read the doubtful record, flushed, which wrote nothing, and added a record behind it. The disk had a gap.

**Fix** (`store/secure.go`). A process that finds `vault.tail` writes the tail's records and both meta pages again, and then flushes. If that fails, its first commit is a fold.

**The same mistake elsewhere.**

- The meta pages were written again only by the process whose flush had failed. It could be killed first, or that write could be dropped too. The tail's file now exists before any commit in bbolt, so it marks each unclean end.
- Amending a `kept-*.db` reused pages that a doubtful commit had freed. It now secures the meta pages first.
- Attic files, sealed backups, a staged store and a rewritten one get their name only after a flush that succeeded, and are otherwise deleted. Marks and tickets may lag.

**Not taken.** Folding an inherited tail at once needs room, and takes two flushes. Writing the meta pages at every opening would make each read look like a change to a backup program.

**Tests.** `TestARecordWhoseFlushFailedIsDurableOnceTheNextProcessShowsIt`, `TestAMetaPageWhoseFlushFailedIsDurableOnceTheNextProcessShowsIt` and `TestAnEarlierStoreIsMadeDurableBeforeItIsAmended` failed before. They model the disk.

**Cost.** After an unclean end, a write of the tail, at most 1 MiB, and of two pages. Not measured.
