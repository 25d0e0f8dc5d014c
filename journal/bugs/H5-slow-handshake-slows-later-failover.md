# One slow handshake slows every later failover on that connection

State: fixed

**Found by** a model tester (the servers): `slow-handshake-slows-later-failover`.

**How it shows.** A relay is paused for 7 s as a device connects. Much later a NAT forgets the connection, and the device takes 33 s to notice, where 5 to 13 are documented. With one relay and no mailbox, an edit misses its 30 s.

**Cause.** `internal/paths/session.go` adds four times the connection's round trip to its wait. That is the time of the handshake, and is never measured again.

**Fix.** The round trip is the least of the handshake's and of the Pings'. While it is over a second, the device pings straight after the welcome, and the idle probe is a Ping too.
A fixed cap was not taken: a link that is truly slow needs the longer wait.

**Test.** `TestOneSlowHandshakeDoesNotSlowALaterFailover`. Before, it gave up after 17 s and 33 s, for handshakes of 3 s and 7 s.

**Changed tests.** It now waits 3 s after the handshake, not a minute, and has a handshake of 3 s too. Both make it stricter.

**Cost.** One Ping for each slow handshake. On a link whose round trip stays over a second, the idle probe is twice the size. Not measured.
