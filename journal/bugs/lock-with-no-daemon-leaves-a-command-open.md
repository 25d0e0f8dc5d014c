# With no daemon, `lock` left a waiting `export` open

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `lock` said "locked already". Whoever then answered export's question got every password.

**Cause.** A waiting command asks the daemon whether there has been a lock. With none, the answer was always no.

**Fix.** `lock` leaves a note in the state folder, which such a command reads. The auto-lock time applies to it too. A model tester then found that `recover` kept a typed paper key through a lock: it now asks again.

**Test.** `TestALockWithNoDaemonEndsAWaitingExport` and `TestAWaitingRecoveryAsksForThePaperKeyAgainAfterALock`, which failed before.

**Cost.** A command that has waited for over 15 minutes asks for the passphrase again. The note is shared by a user's vaults.
