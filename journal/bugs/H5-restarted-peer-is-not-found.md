# A direct link to a restarted peer stays "up" while a relay is

State: fixed

**Found by** a model tester (the servers): `restarted-peer-is-not-found`.

**How it shows.** A NAS with `no-servers` loses power and restarts. The laptop, which has its address as `peer` and also uses a relay, does not get its edits until the laptop's own next edit or beacon, up to six hours later.

**Cause.** `search` in `internal/direct/endpoint.go` tests idle links only while no relay is up, and nobody knocks at an address that has a link. The NAS knows no address.

**Fix.** A link to a configured address is tested every 20 s, relay or not. The test fails, the link closes, and the knocking starts again.
Other links need no such test while a relay is up: a restarted device announces itself on its network, or makes an offer through the relay.

**Test.** `TestAConfiguredPeerIsFoundAgainAfterAPowerCut`. Its half with a relay failed before.

**Cost.** A datagram and its acknowledgement every 20 s for each `peer` with a link: about 20 kB an hour by arithmetic, not measured.
