# A shed dial makes an edit late

State: fixed

**Found by** a model tester, beside [an idle server, which is fixed](an-idle-server-sheds-a-lone-dial.md). The rest was shown on a fake clock only.

**How it shows.** A daemon's UDP has just been blocked, and its only mailbox is behind, or nearly full and dialled by a crowd. News takes 39 s.

**Cause.** A price of [shedding dials](../shedding-dials.md). The device's wait of 11 to 22 s comes on top of the time that it took to notice.

**Not built.** Always bounding the wait by the time since the server was last heard. An idle device asks every 26.3 s, so that leaves no wait, and each one in a crowd would dial again at once.

**Fix.** The wait is so bounded only if no other server has answered a datagram since. A device asks all its leases in one burst, so one in a crowd has such an answer, and one whose network has begun to block them has none.

**What is left.** If datagrams stop passing to one server alone, while that is overloaded and the only one with the news, the wait is as before. Its device gets the same bytes as each one of the crowd.
And a crowd whose devices have no other lease sheds no such dial.

**Test.** `TestAShedDialDoesNotStretchThePromise` in `internal/sync/courier` had failed as a known bug.
