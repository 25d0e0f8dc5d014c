# Mailboxes are back late after an outage

State: fixed

**Found by** a 32nd of `total-outage`, on the real programs.

**How it shows.** Devices are [back on their mailboxes after 23 s](../losing-the-relays.md). At 22f47cc it was 7.6.

**Cause,** by reading. In a crowd, a device that has met its peers on a relay rests for 12 to 22 s before it opens the rest of its paths. The rest ends at once if a peer is to be served by mailbox.

**Fix.** The rest is there to spare servers handshakes. A mailbox that opens by datagram now waits only 5 s, and one that is open already stays so. The first two are also opened at once by [the hunt](a-return-waits-on-dead-mailboxes.md), unless that would take [a handshake in a crowd](the-hunt-shakes-hands-in-a-crowd.md).
So a device without UDP or leases still rests there, for 12 to 22 s. `total-outage` was not run again.

**Test.** `TestMailboxesAreBackSoonAfterAnOutage` in `internal/sync/ramp` had failed as a known bug. It now says which paths take no handshake, and allows them 6 s where it allowed 20.
