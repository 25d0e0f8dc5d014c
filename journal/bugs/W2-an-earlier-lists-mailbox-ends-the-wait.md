# `sync` gave up on a busy peer, once a mailbox of an earlier list had answered

State: fixed

**Found by** a test that failed in about one run of fifty on a busy machine.

**How it showed.** The owner had replaced the list of servers by one with only relays. A peer was online, and took a few tenths of a second to answer. `sync` exited 7 without waiting for it.

**Cause.** A round waits two seconds for a peer only if it would otherwise fall short. Any mailbox's answer was taken to spare that wait, though one of an earlier list does not count for the verdict.

**Fix.** Only a mailbox that peers may use ends the wait.

**Test.** `TestAMailboxOfAnEarlierListDoesNotEndTheWaitForABusyPeer`, which failed four runs of four without the fix.
