# `run` gave a name and a password from two versions

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** While a login was rotated, the program got one user with the other's password, and exit 0.

**Cause.** Each `--env` was a read of its own.

**Fix.** One read: `Get` for one record, and `GetAll` for several.

**Test.** `TestRunReadsItsRecordsAtOneMoment`.

**Cost.** With no daemon, naming several records waits until the whole vault has been read. That was not timed.
