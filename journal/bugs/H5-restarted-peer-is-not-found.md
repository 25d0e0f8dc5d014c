# A direct link to a restarted peer stays "up" while a relay is

State: open

**Found by** a model tester (the servers): `restarted-peer-is-not-found`.

**How it shows.** A NAS with `no-servers` loses power and restarts. The laptop, which has its address as `peer` and also uses a relay, does not get its edits until the laptop's own next edit or beacon, up to six hours later.

**Cause.** `search` in `internal/direct/endpoint.go` tests idle links only while no relay is up, and nobody knocks at an address that has a link. The NAS knows no address.

**Tried.** Nothing yet.

**Test.** `TestAConfiguredPeerIsFoundAgainAfterAPowerCut`. It passes with no relay.
