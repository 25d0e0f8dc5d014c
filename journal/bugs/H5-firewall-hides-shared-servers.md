# Two devices that reach different servers of the list do not meet

State: fixed

**Found by** a model tester (the servers): `firewall-hides-shared-servers`.

**How it shows.** A firewall keeps the laptop from the five servers that the vault ranks first, so it turns to the other four. The phone can reach all nine, and stays on the first five. After 180 s neither had the other's edit.

**Cause.** `Choose` in `internal/routes/choose.go` goes down the ranking only while the device's own servers fail, or a peer has said that it had to. The laptop can say so only where the phone does not listen.
The phone tries further ranks after six hours of silence, even with an edit that nobody confirms.

**Fix.** A device keeps the further ranks open on standby (`schedule/standby.go`). It listens and answers there and reads the mailboxes, but does not greet, push or deposit.
Once a peer's statement says that it had to go that deep, they are in use, and now for as long as its latest statement says so: ten minutes did not do for devices that take turns.
A `sync` opens them when it would otherwise end with a peer unheard. Otherwise they stay closed after an outage and while answers are late, for two minutes at most.
The first version [let `sync` exit 0 while behind](W2-a-further-mailbox-vouches-for-nothing.md).

**Not taken.** Searching further when an edit goes unconfirmed. That passes the tester's case, in which both devices edit. But if only the laptop does, the phone has no sign at all.

**Fixed later.** A device that can reach none of the first five relays and [twelve mailboxes](../reach.md) uses [far ones](../far-mailboxes.md).

**Tests.** The scenarios `firewall`, `firewall-with-no-sign` and `firewall-and-turns`. Each failed before.

**Changed tests.** The simulator's `expect uses` does not count a server on standby.

**Cost.** Nothing with a list of two relays and three mailboxes. With a longer one, up to 11 connections for 5, and so as many handshakes in a `sync` that some peer does not answer, which takes a dial longer.
The operators of six more servers see the device's address. A tester measured a wake with 11 servers and a peer away at 19.7 kB, against 9.3. Not measured in a fleet.
Each of 11 idle connections is probed every 275 s, not 125, so a NAT with a timeout between the two now costs redials. By a reading it costs no promise: the probe goes to the one that has been silent longest,
which is the first that such a NAT forgets, and its loss has all tested. Probing more often would cost 18 kB an hour, and was not done.
