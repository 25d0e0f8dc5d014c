# An ended passphrase opened the damaged files

State: fixed

**Found by** a model tester.

**How it showed.** After a salvage and `recover` with a new passphrase, the old one still opened `kept-*.damaged`.

**Cause.** Three callers wiped the keys there, and recovery, renewal, pairing and moving did not.

**Fix.** Any commit that writes the device's keys wipes them first, and so does a move.

**Test.** `TestARecoveryEndsThePassphraseOfDamagedFiles` and `TestAMoveEndsTheKeysInDamagedFiles`, which failed before.

**Cost.** Those commands read the kept files, and fail if they cannot write to them.
