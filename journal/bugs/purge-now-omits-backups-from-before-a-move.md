# `purge --now` does not name the backups from before a new paper key

State: open

**Found by** a model tester, on the real programs. Release 0.8.0 has it too.

**How it shows.** Set a backup folder, let the daemon write there, and run `paper-key replace`. Then purge a record with `--now`. It names only the new vault's files. The old paper key still opens the value in the older file beside them.

**Cause,** by reading. `rotation.Written` takes only files that the present vault's members have signed. The fix is to take those of the vault that this one came from too.

**Test.** None.
