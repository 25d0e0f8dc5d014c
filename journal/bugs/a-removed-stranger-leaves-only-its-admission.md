# A recovered device asked the owner about a phone that had heard of its removal

State: fixed

**Found by** `TestARecoveredDeviceDoesNotAskAboutAPhoneThatHasHeardOfItsRemoval`, which failed 10 runs of 500 on a busy machine. The test was right.

**How it showed.** A phone was paired and removed after the backup from which a device is recovered. The phone syncs, and hears of its removal. The recovered device could still list it as waiting for approval, and fail `sync`. The phone was given nothing.

**Causes.** A trace of a failing run showed the first, and that the phone's last check-in never arrived. Reading the server gave the second.

1. The phone checks in by datagram, and fetches word of its removal by a connection. If the check-in was answered first, its slot showed only its admission, and nothing planned another until the phone left.
2. A device that leaves sends its last check-in and closes. If the close reached the mailbox before that request had its turn, a `select` between the two dropped the request by chance, though a turn was free. 0.5.0 has the same `select`.
   Any last check-in over TCP could go that way. None had been confirmed.

**Fix.** A device that learns of its own removal writes its slots again at once, if a peer has never heard of it. Only reviewing them changed nothing, since no peer counted as waiting. A server takes a free turn even if the client has gone. One with no turn free still drops the request.

**Tests.** The scenario `removed-stranger-passes-its-removal-on` failed in 6 seeds of 20, and `TestAFreeTurnIsTakenEvenIfTheClientHasGone` lost 56 requests of 100.
