# A left edit is given up once its parts were withheld, and `sync` does not ask again

State: open

**Found by** a model tester, on the real programs, while 0.9.0 was made. A build from before that release's last changes to sync has it too, after only 40 s of withholding.

**How it shows.** A device leaves an import of 800 logins and a password in three mailboxes, and goes offline. For 170 s the mailboxes show the head and give no parts. Then all are honest.
The reader's daemon still lacks the edits 60 s later, and `sync` exits 7 without them, in 3 runs of 3. That breaks promise 5. Nothing is lost: a restart of the daemon brings the edits at once.

**Cause**, by a reading only. Each deposit's source reaches `MaxFails`, and the search is dropped after `CallSilent` (`internal/sync/schedule/fetch/search.go`). Only a word from the peer revives a source, and the peer is offline.

**Tried.** No fix.

**Test.** `withheld-left-edit-is-given-up.txt` in `lab/sim/known`, expected to fail. It fails 10 seeds of 10, also with a `sync` a minute later. All pass with 40 s of withholding, or after a restart.
