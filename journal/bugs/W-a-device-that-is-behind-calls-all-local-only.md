# A device that was behind called every record local-only

State: fixed

**Found by** a model tester (the fixes to records). A regression: 49c67af took an author to hold its own edits.

**How it showed.** The phone read the laptop's statement, and the connection broke before the laptop's new edit came. `sync` exited 4, and all 6,000 records were marked local-only.

**Cause.** An edit is synced only by a peer's latest statement, and a tip that is not stored proves nothing.

**Fix.** Nothing can be proved until the tip comes, so nothing more is called synced. But a peer's edits that wait only for its own tip are now told apart, as **unchecked**:
`sync` exits 7 for them and not 4, and `ls --long` has that word. `Record.Sync` and the count in `status` still include them, so that no app takes them for safe.

**A fix that failed.** The peer was taken to hold what this device had of its chain when it signed the statement that the peer echoes, on the guess that a restored peer would then say so.
The simulator found a false `synced` in 3 of 400 runs (seed 62, and 40 and 72 with `--tangles`). In seed 40 a copy of a device had gone another way, and echoed without calling itself restored.

**Test.** `TestADeviceThatIsOnlyBehindCallsItsRecordsUnchecked`.

**Cost.** A record's JSON has `unchecked`. Not measured.
