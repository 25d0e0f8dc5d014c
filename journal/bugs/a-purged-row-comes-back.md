# A purged login comes back with the next CSV file

State: open

**Found by** a model that read the manual's limits as promises.

**How it shows.** A login that came from a file with no IDs is purged. The next file has its row, and adds it again. A warning lists every row that is added, since any may be such a one.

**Cause.** A row has no ID, and a purge leaves nothing that follows from a record's values.

**Why it is open.** It is a trade, and no option was built. These figures are arithmetic.

| Option | Price |
|---|---|
| A keyed digest of site and user | The key is in the vault, so whoever opens that can confirm a guess of what was purged |
| One byte of that digest | It confirms little, but after 30 purges it takes 11% of new rows for purged ones |
| Count the purged rows, and then ask about every new one | It shows nothing. But one purge makes each later file need `--with-deleted`, which brings the purged row too |
| Add such rows to the trash, or as held | The purged secret is stored again |

**Test.** `TestKnownAPurgedRowStaysOut`, in `internal/vault/records/transfer`.
