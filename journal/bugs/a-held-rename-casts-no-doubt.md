# A held rename cast no doubt

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With `mv db db-old` and `mv db-next db` held, `get db` exited 0 with the old password, and `run` started with it.

**Cause.** A held delete or purge was taken to bear on every field, but a held path was not.

**Fix.** A held path bears on every field too.

**Test.** `held_rename.txt`.

**Cost.** A read also exits 7 if the held edit only moves that record away.
