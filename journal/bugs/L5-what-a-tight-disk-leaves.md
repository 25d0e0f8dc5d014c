# A tight disk keeps a store that the old passphrase opens, and every command fills it

State: open

**Found by** a model tester (the last fixes), on the real programs. The first two came with 4549019, [which keeps an earlier store that cannot be backed up](L5-a-full-disk-drops-the-earlier-store.md).
In both, a folder with a 30 MB file is paired again on an 80 MB disk. That leaves 22 MB, too little for `kept-*.backup`, so `kept-*.db` stays, for up to 30 days.

**Tried.** No fix, for any of the three, for lack of time. 4549019 stays, because the loss that it ended was worse.

## The old passphrase opens the earlier store

**How it shows.** After `passphrase change` and a synced `purge`, the old passphrase reads every password in a copy of `kept-*.db`, the purged one too. No command says so. `purge --now` deletes the file.

**Cause.** `ChangePassphrase` and erasing take no notice of an earlier store. Before 4549019 it was gone by then.

**Tests.** `TestTheOldPassphraseOpensNothingOnATightDisk`, expected to fail. It checks that the copy unlocks. Reading the purged value has no test.

## Every command fills the disk

**How it shows.** Each command, even `get`, takes the disk to 0 bytes free for a moment, without a word. Other programs' writes fail then. The vault loses nothing.

**Cause.** `retireEarlier` tries the backup at each start, and `KeepSealed` writes without looking at the room first.

**Tests.** `TestNoBackupOfAnEarlierStoreIsWrittenWithoutRoom`, expected to fail. It checks the cause, on a disk that only reports no room. The repeats, and the other program's failures, have no test.

## `log` lists the held purge of a removed folder that had renewed

This one needs no tight disk, and is older than 4549019.

**How it shows.** A removed phone that has not heard of it renews, purges a record, and is paired again. The purge is held and the record lives. The phone's `log` lists the purge as done, and `undo --paper` exits 6. Nothing is lost.

**Cause.** `inheritPurges` keeps the notes of an author that the new roster lacks, so [the earlier fix](W-log-lists-a-purge-that-is-held.md) misses the renewed keys.

**Tests.** `TestARenewedFolderThatIsPairedAgainListsNoPurgeThatIsHeld`, expected to fail.
