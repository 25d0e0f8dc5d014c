# Four small faults of the clients

State: fixed

**Found by** model testers, on the real programs.

**How it showed.** (1) `purge PATH --now` on a full disk saved the purge, and then said "nothing was saved". (2) A `daemon --unlock` that waited behind an `invite` started unlocked after a `lock`. (3) The ssh-agent served one of two concurrent keys with no word. (4) The page never cleared a copied one-time code.

**Cause.** (1) The error was that of the second step alone. (2) The daemon kept its passphrase through the wait. (3) The agent read a record's doubts, and not its conflicts. (4) Only stored values started the clearer.

**Fix.** (1) It says that the purge stands, and is not final. (2) It drops the passphrase if the [note of a lock](lock-with-no-daemon-leaves-a-command-open.md) has changed. (3) It warns, in its log and in `ssh-agent list`. (4) A code starts the clearer too.

**Test.** `purge_not_final.txt`, `TestADaemonThatWaitedThroughALockStartsLocked` and `ssh_conflict.txt` failed before. `TestACopiedCodeIsClearedFromTheClipboard` uses a new request, so it could not be run before.

**Cost.** None.
