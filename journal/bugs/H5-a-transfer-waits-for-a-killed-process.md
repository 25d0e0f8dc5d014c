# After a kill, `sync` could exit 4 beside a peer that was online

State: fixed

**Found by** `TestScripts/killed`, which [failed once](C1-three-tests-fail-in-a-stall.md) on a busy machine.

**How it showed.** A daemon was killed while its peer was fetching from it. The next `sync` heard that peer, waited 5 s, and exited 4 with 77 edits local-only.

**Wrong guess.** A stalled disk. With six copies of the test on two cores, beside a writer, it failed 1 run in 198, and the slowest flush of a probe took 180 ms.

**Cause.** A build that logged the peer's requests showed it in three slow runs. The peer had a request outstanding on relay 0, and first heard the new process on relay 1. `reconnected` ended only a transfer on the relay
where the new process was heard, and the same greeting on relay 0 no longer counted as a new connection. So the peer waited out its timeout, which the earlier kills had stretched to 5 s: just as long as `sync` waits.

**Fix.** Three parts, since the first alone left the last step over 2 s in 14 runs of 211, against 15 of 186 before. The log showed two more ways there.

- `reconnected` ends every transfer from that peer itself. It already dropped the peer's offers, without which no piece is taken.
- A new connection counts on each relay, although its statement has come by another first. Each statement counts once for each relay, so replays cannot keep ending a transfer.
- Until the new process is heard on a relay, that relay is only a guess: it is asked last (a first try ranked it lower only among prompt relays, and left 4 slow runs in 190), and waited for a second at most.

With all three, none of 352 runs failed or took 2 s. Those had four cores, and the machine's other load varied.

**The regression that followed.** A model tester (the fixes to paths) showed it in `replaying-relay-aborts-transfers-on-honest-paths`. A connection's number is only a relay's word. One that replayed a packet under
changing numbers ended the transfer on the honest relay at each new statement, and a password had not come after 90 s. It now takes 5 s (one run).

The two cases are now apart, in `schedule/fetch/heard.go`. A new number ends only a transfer on that server, and counts as its failure, so that a liar cannot keep the lane.
Transfers elsewhere end only on the peer's own word that it has restarted: a greeting whose statement is later than that of its last request, and whose serial is not. That needed no new field.
A restart whose first greetings are all lost may go unnoticed, and costs a timeout. `TestARelayCannotEndATransferOnAnother` failed before.

**Test.** `TestATransferDoesNotWaitForAPeersKilledProcess`. It was seen to fail without each of the first two parts. Its third row passes without the third part too, which only the real runs showed. `killed.txt` is unchanged.

**Cost.** None measured.
