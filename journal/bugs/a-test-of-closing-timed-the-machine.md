# `TestEveryCarrierDeliversBeforeClose` failed on a busy machine

State: fixed

**Found by** two whole runs of the tests.

**How it showed.** Nothing arrived over WebSocket. 1,435 plain repeats passed. With 40 copies on two cores, 1 of 1,010 failed, and there `Close` had taken 535 ms.

**Cause.** `Close` waits half a second for queued messages, by design, and the test's packet is 1 MiB. Our first guess, a reset for unread input, was wrong.

**Fix.** The test lifts that wait for its sender. It still fails if `Close` does not wait. The product is unchanged: a relayed packet that is cut off is sent again at the next meeting, and nothing has called it delivered.

**Test.** The same one.
