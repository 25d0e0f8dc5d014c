# A tight disk keeps a store that the old passphrase opens, and every command fills it

State: fixed

**Found by** a model tester (the last fixes), on the real programs. The first two came with 4549019, [which keeps an earlier store that cannot be backed up](L5-a-full-disk-drops-the-earlier-store.md).
In both, a folder with a 30 MB file is paired again on an 80 MB disk. That leaves 22 MB, too little for `kept-*.backup`, so `kept-*.db` stays, for up to 30 days.

## The old passphrase opens the earlier store

**How it shows.** After `passphrase change` and a synced `purge`, the old passphrase reads every password in a copy of `kept-*.db`, the purged one too. No command says so. `purge --now` deletes the file.

**Cause.** `ChangePassphrase` and erasing take no notice of an earlier store. Before 4549019 it was gone by then.

**Fix** (`store/amend.go`, `LinkGuard.Disarm`). Once the folder has the vault, an earlier store that stays loses the keys that its passphrase opens. That is one small transaction and zeros over the free pages, so it needs no room for a copy.
Its backup and its attic never needed those keys. If that fails, a change of passphrase is refused.

**Not taken.** Only refusing the change: the purged value would still open with the present passphrase, and `recover` sets a new one and cannot be refused. Wrapping it anew at each change has the first of those faults too.

**Tests.** `TestTheOldPassphraseOpensNothingOnATightDisk` was expected to fail. `TestAmendingAnEarlierStoreWipesWhatItReplaces` looks at the file's bytes.

## Every command fills the disk

**How it shows.** Each command, even `get`, takes the disk to 0 bytes free for a moment, without a word. Other programs' writes fail then. The vault loses nothing.

**Cause.** `retireEarlier` tries the backup at each start, and `KeepSealed` writes without looking at the room first.

**Fix.** It looks first, and leaves 8 MiB.

**Test.** `TestNoBackupOfAnEarlierStoreIsWrittenWithoutRoom` was expected to fail. It checks the cause, on a disk that only reports no room.

## `log` lists the held purge of a removed folder that had renewed

This one needs no tight disk, and is older than 4549019.

**How it shows.** A removed phone that has not heard of it renews, purges a record, and is paired again. The purge is held and the record lives. The phone's `log` lists the purge as done, and `undo --paper` exits 6. Nothing is lost.

**Cause.** `inheritPurges` keeps the notes of an author that the new roster lacks, so [the earlier fix](W-log-lists-a-purge-that-is-held.md) misses the renewed keys.

**Fix.** A stored purge by keys that the vault lacks is not inherited. It is handed over as a copy, which is listed if it applies.

**Test.** `TestARenewedFolderThatIsPairedAgainListsNoPurgeThatIsHeld` was expected to fail.
