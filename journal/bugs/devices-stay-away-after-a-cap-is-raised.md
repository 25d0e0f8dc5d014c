# Devices stayed away for two minutes after a cap was raised

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The only server reached `--monthly-cap`, and its operator raised it. A password came after 116 s, and `sync` did not help.

**Cause.** A device honoured up to two minutes of the wait that a server asked for.

**Fix.** It honours 22 s, to which the back-off adds no more than 2 s. A `sync` ends the wait.

**Test.** `TestAServerIsFoundInTimeOnceItsCapIsRaised`.

**Cost.** A capped server refuses about five times as many handshakes, by arithmetic.
