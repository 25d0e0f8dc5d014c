# `sync` reached nobody beside a peer that was online

State: fixed

**Found by** a test that failed in about one run of fifty on a busy machine.

**How it showed.** The owner had replaced the list of servers by one with only relays. A peer was online, and `sync` exited 7 all the same.

**Causes.** There were two.

1. The peer came to the new relay a few milliseconds after this device had greeted there. Its own greeting seemed to have crossed that one, so it was not asked back. The call that mends this comes after 2.2 s, and the round ended after 2.
2. A round waits those two seconds only if it would otherwise fall short. Any mailbox's answer spared the wait, though one of an earlier list does not count for the verdict. A busy peer was then missed.

**Fix.** A round in a hurry takes no greeting to have crossed, which can cost one more message for each peer. Only a mailbox that peers may use ends the wait.

**Wrong at first.** We took the second cause for the test's, since a test written for it gave the same error. The failures went on. Making the round wait for the next call failed too: once the peer has counted as away, that is 26 s off.

**Tests.** `TestSyncWaitsForAPeerThatCameJustAfterItsGreeting` depends on a race, and failed 2 runs of 10 without the fix. `TestAMailboxOfAnEarlierListDoesNotEndTheWaitForABusyPeer` failed 4 of 4.
With both fixes, these and the first test passed 240 runs each on overloaded cores.
