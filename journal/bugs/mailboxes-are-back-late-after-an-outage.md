# Mailboxes are back late after an outage

State: open

**Found by** a 32nd of `total-outage`, on the real programs.

**How it shows.** Devices are [back on their mailboxes after 23 s](../losing-the-relays.md). At 22f47cc it was 7.6.

**Cause,** by reading. In a crowd, a device that has met its peers on a relay rests for 12 to 22 s before it opens the rest of its paths. The rest ends at once if a peer is to be served by mailbox.

**Tried.** Nothing. A shorter rest adds load while the crowd returns, and would need the storms to be run again.

**Test.** `TestMailboxesAreBackSoonAfterAnOutage` in `internal/sync/ramp`, expected to fail.
