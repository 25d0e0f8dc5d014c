# Edits are pushed only to silent relays

State: fixed

**Found by** real devices in a small `fleet-servers-die`.

**How it shows.** Both of a vault's relays go silent. The first edits arrive in 0.1 s by other ways, and later ones take up to 7 s, until the dead connections are given up.

**Cause.** A peer that had once been heard on a usual relay counted as served by it, though it had since had to speak by another server. Each late answer also lengthened the wait before an edit went elsewhere.

**Fix.** An edit is also pushed by the connection on which a peer last spoke, if that is to a mailbox or a relay on standby.

**Test.** `lab/sim/scenarios/edits-follow-peers-off-silent-relays.txt`. By datagram, 15 of 20 seeds fail without the fix.
