# One flipped bit went unnoticed, and a save then destroyed records

State: fixed

**Found by** model testers (leads; recovery): `damaged-free-list-makes-save-destroy-records`, `damaged-page-header-goes-unnoticed` and
`damaged-page-length-exhausts-memory`.

**How it showed.** After one bit of `vault.db` had changed, a confirmed save overwrote other records while `ls` exited 0, a removed device was
paired again, `backup` wrote a file that `recover` refused, or a command filled the memory.

**Cause.** Only values had checksums. bbolt trusts all else but its meta pages: the free list, counts, lengths and pointers. A value's checksum
does not name its table, so a page of the log could stand in for a page of bodies, and the replay took the body for a hostile author's and passed over it.
The guess that it skipped *missing* bodies was wrong: those were reported, though only when the records were read.

**Fix.**
- Opening walks the file with plain reads, before bbolt sees it (`store/pages.go`). Elements must lie without gaps, keys in order and under their
  parent's key, and every page must be either used once or free. `Tx.Check` could not do this: it trusts counts, and panics in a goroutine of its own.
- Every value's checksum is checked then, and a **tally**: a sum over all entries, written with each transaction. It shows a stale page whose
  checksums hold. It names its generation, so it lapses if an earlier release writes in between.
- If the tally proves the tree whole and only the free list is wrong, bbolt is told to make a new one. Refusing would have locked the owner of one device out of an intact vault.
- Loading compares each log entry with its body's hash, for stores in which the damage has already spread. It now does so [only after an upgrade](../large-vaults.md), and otherwise compares sizes.
- `backup` audits the file again and loads it as a recovery would. A rewrite of the store audits first too.

**Wrong guess.** A page that is neither used nor free looked harmless, and was let through. Flipping every bit of each page's first 64 bytes found
a store without a tally that opened with 75 of 95 values. By a reading, a table's root had become one of its own leaves.

**Left.** The inside of a chunk is checked when it is read, not at opening: there may be gigabytes, and no write depends on it. In a store that only
earlier releases have written, a flip in a chunk's name makes that chunk missing. Damage that comes while the vault is open is found when
the value is read, at the next lock, rewrite or backup, or at the next start. A flip that raises the version byte is refused as a later release's store.
A vault whose only damage is in a value that nothing reads any more is now refused too, and so is one of an earlier release with a damaged free list.

**Tests.** `TestAFlippedBitIsReportedOrHarmless`, `TestAFlippedBitLeavesTheWholeVaultOrIsReported`, `TestADamagedFreeListIsMadeAnew`, `TestALostWriteIsDamage`,
`TestDamageSinceOpeningIsNotScrubbedAway`, `TestAnEditWithoutItsBodyIsDamage`, `TestNoBackupIsWrittenThatARecoveryWouldRefuse`, `FuzzAudit`. Against
false alarms: `TestALargeHealthyStoreIsNotDamaged`, `TestAnEarlierReleaseMayWriteInBetween`, and the tests on earlier releases' folders.

**Cost.** The store has one more key, which earlier releases ignore. A transaction in `vault.db` looks up and hashes each entry that it changes; a save to the
tail does not. Opening and locking read the file but for its chunks, and a backup checks every signature. Means of 20 runs, twice each, on 32 cores at a load of about 30:

| | 49c67af | Fixed |
|---|---|---|
| `status` without a daemon, 3,000 records with notes | 17, 19 ms | 27, 26 ms |
| the same with 12,000 attachments of 20 kB | 127, 129 ms | 202, 191 ms |
| `backup`, 3,000 records | 57, 54 ms | 107, 85 ms |
| `BenchmarkCommit`, one run each time | 326, 263 µs | 271, 270 µs |
