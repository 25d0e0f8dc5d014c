# Once a mailbox had needed TCP, a daemon never read it by datagram again

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** On a link that drops TCP, one large save ended all syncing. No password came in 60 s, while a lone `sync` fetched it in 3 s.

**Cause.** Only an idle, working connection cleared `byConn`.

**Fix.** After a failed dial the courier tries a datagram, at most every 10 s while none is answered. If one is, the line opens by datagram again, with the usual back-off.

**Test.** `TestAMailboxIsReadByDatagramWhileNoConnectionCanBeMade`.

**Cost.** Two datagrams every 10 s at most to a dead mailbox for which a connection is wanted. The large edit itself still waits for TCP.
