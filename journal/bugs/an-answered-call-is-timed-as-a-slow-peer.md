# An answered call was timed as a slow peer

State: fixed

**Found by** [a survey of bad days](../bad-days.md).

**How it showed.** When both relays died, an edit took 3 to 4 s to go by mailbox in about a quarter of the vaults, and 0.5 s in the others.

**Cause.** A call has no statement, so the greeting that answers it echoes an older one. Its age, up to 11 s in the runs, was taken for the time that the peer needs to answer. The next edit waited half as long again, even hours later.

**Fix.** A greeting counts from the latest call, if that is later.

**Test.** "An edit after a call has been answered", in `TestDeadServersAreNotWaitedFor`, failed 7 runs of 20.
