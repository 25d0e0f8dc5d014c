# A mailbox did not restart on a full disk

State: fixed

**Found by** a model tester.

**How it showed.** It exited with a repair step, and under `both` took the relay with it.

**Cause.** Pebble writes tables as it opens. `both` also had to rewrite `servers.json`.

**Fix.** With too little room for that, the store is opened to be read, and opened again for writing once there is room. `both` leaves a list that is right alone, and goes on if there is no room for a new one.

**Not chosen.** A reserve file, freed at the start, serves once, and the program that fills the disk can take it. Trying to write first is unsafe, since Pebble cannot close after a failed write. Neither was built.

**Test.** `TestAMailboxThatStartsOnAFullDiskServesAndResumes`.

**Cost.** Nothing expires while the store is only read. A quota, which the free space does not show, still ends the start with its repair step.
