# A browser's update missed a record that had been merged with its twin

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Two devices imported one file. A page got a login, the devices synced, and the page saved a new password. That went to a new record, and `get` gave the old one.

**Cause.** The host looked for the record by the ID that it had given out, and merged twins take the lower ID.

**Fix.** It asks the library for the present ID of the version that it gave, for updates and for one-time codes. Matching by path was rejected: another record may have taken the path, and the save goes by version.

**Test.** `TestAnUpdateFindsARecordThatHasBeenMergedWithItsTwin`.

**Cost.** One more call to the daemon for each update or code. It was not timed.
