# Data after a backup's end was ignored

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A timer ran `backup >> FILE`. `verify` passed the file, and a recovery gave the oldest backup in it.

**Cause.** `frames.Read` returned at the empty frame.

**Fix.** It requires the end of the file, for bundles too. The error gives the byte at which to split it.

**Test.** `TestDataAfterABackupsEndIsRefused`.

**Cost.** A padded file must be cut before it opens.
