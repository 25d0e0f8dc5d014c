# C1. Two server tests fail on a busy machine

State: fixed

**Found by** a model that ran `.ci/run` at a load of 30 to 45. `TestTimeouts/tcp` hung for ten minutes, and `TestByteRateSlowsASenderAndLosesNothing` saw nothing throttled.

**Repeated** with 60 copies of the test binary on one core (`taskset`). All 60 failed: 58 in the test of the rate, and 31 where the hang was.

**Cause.** Both tests were wrong, and the server was right.

- `TestTimeouts` set a stall timeout of 300 ms, and then needed its flooding client never to pause that long in the middle of a frame. On a busy machine it did, the server closed it,
  and the loop ignored the write errors and waited for ever for a counter that only that client could raise. Printing the error showed a reset, with one more connection closed as stalled.
  The pinging client had the same race against the idle timeout (26 failures).
- The other sent 2.6 s worth of bytes against a burst of 2 s. If the machine took over 0.63 s to deliver them, the sender was within its rate and there was nothing to slow.
  The quickest failing run took 0.75 s.

**Fix.** No product code changed.

## Changed tests

| Was | Is |
|---|---|
| `TestTimeouts` | `TestTimeoutsEndConnections` keeps the real clock and the same limits for the three clients that must be closed, and now checks the counted cause of each. `TestOnlyStalledConnectionsAreClosed` and `TestOnlySilentConnectionsAreClosed` have the clients that must stay, and move the time by hand |
| the test of the rate sent one stream | it sends that stream until it is slowed, and the least time grows with what was sent |
| a test's connection had 20 s to live | each read or write has 20 s |
| `TestShortMemoryShedsWhoeverHoldsMost` failed if the hog was closed before its write returned | that write may fail; the close and its cause are still required |

**Wrong guess.** I took the first two rows for the whole fix, and 59 of 60 copies still failed, now because the 20 s were for a connection's whole life. After the third row 60 of 60 passed.
Twelve copies of the whole package on one core then showed the fourth, once.

**Cost.** None to the product.
