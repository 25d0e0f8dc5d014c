# The page lost a record that was renamed

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** After a save to a renamed record, or putting one back as "NAME (2)", it said "moved or erased". After any other change, Attach and Rename failed at every try, and a large file gave only "Failed to fetch".

**Cause.** The page asked by path, also for one-time codes, attachments and Put back. A dialog kept its first version. The server answered before the browser had sent the file.

**Fix.** The page follows a record by its ID. A dialog that is refused says why, and its next try is on the version then read. The server reads the rest of a file before it refuses.

**Test.** `TestChangingRecords/followARenamedRecord` and `retryAfterAChange`; `TestARecordThatTakesAPathDoesNotPassForTheOneShown`.

**Cost.** Finding a renamed or erased record lists the vault.
