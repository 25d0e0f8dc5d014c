# One slow handshake slows every later failover on that connection

State: open

**Found by** a model tester (the servers): `slow-handshake-slows-later-failover`.

**How it shows.** A relay is paused for 7 s as a device connects. Much later a NAT forgets the connection, and the device takes 33 s to notice, where 5 to 13 are documented. With one relay and no mailbox, an edit misses its 30 s.

**Cause.** `internal/paths/session.go` adds four times the connection's round trip to its wait. That is the time of the handshake, and is never measured again.

**Tried.** Nothing yet.

**Test.** `TestOneSlowHandshakeDoesNotSlowALaterFailover`.
