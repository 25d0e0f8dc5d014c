# A backup that `Close` cut short had the wrong error

State: fixed

**Found by** a model tester.

**How it showed.** Its code was `other`, and at times it called the backup not genuine.

**Cause.** The closed store's own error was passed on, or taken for a false chunk.

**Fix.** A failed backup asks whether the vault has closed, and then says that.

**Tests.** `TestABackupThatCloseCutsShortSaysSo`.

**Cost.** None.
