# C1. `sync` gave up on mailboxes whose disk was busy

State: fixed

**Found by** CI, where `TestScripts/direct` failed once and kept a whole batch of work from landing.

**How it showed.** A daemon with three connected mailboxes and no peer online ran `sync`. After 5 of its 30 seconds it exited 7: "no mailbox and no other device answered".
The steps before it had taken six times as long as usual, so the machine's disk was probably stalled. It did not repeat in 384 runs on busy processors.

**Cause.** A mailbox that is 5 s late counts as failing, so that another stands in, and a round does not wait for failing ones. With nobody else to ask, the round ended while its requests were still being served.
The real programs gave the same error, 3 times of 3, with the servers' `fsync` held up for 25 s from before the first check-in. That CI's failure had this cause is an inference from its timing.

**Fix.** A `Sync` that has reached nobody waits 18 s more if a mailbox that peers use has a request outstanding (`sync.go:awaitSomebody`).
`.ci/run` also flushes what its set-up wrote before it starts the tests.

**Wrong guesses.** First, that the new server list counted as unannounced: it was the vault's first list, to which that rule does not apply. Then, that a slow write on the device itself used up the round's waits:
stalls of 2.5 to 11 s there do no harm. The first two tests passed without the fix, because with one relay and one mailbox the late answer lengthens every other wait.

**Test.** `TestSyncWaitsForMailboxesWhoseDiskIsBusy`, which failed 2 times of 2 without the fix.

**Cost.** A `sync` whose mailboxes all accept a connection and never answer takes until its timeout to exit 7.
