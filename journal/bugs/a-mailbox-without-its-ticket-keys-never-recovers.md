# A mailbox that had lost its ticket keys never recovered

State: fixed

**Found by** [the storm's rig](../what-a-mailbox-sheds.md#failures-at-the-peak), with `--fault lost-tickets`.

**How it showed.** After 80 s a quarter of the returning devices were still behind, half of their edits were not stored, and 9% of the leases were back.

**Cause.** Refused devices repeated their tries, dialled every mailbox at once and kept those connections. The refusals kept the reader behind, which held handshakes to their slow pace.

**Fix.** Dials for tickets that nobody waits for come after all others, and are put off while they queue. [The decision](../lost-ticket-keys.md) has the runs, and what failed.
Every owner was then served within 71 s, and every lease was back after about 255 s. **That is still minutes,** since each lease needs a handshake: see [the open bug](a-crowd-is-late-or-collapses.md).

**Test.** `internal/sync/delivery/refusal_test.go`, `TestDialsForATicketGetOneTurnInEightAndDoNotWaitLong` and `TestAReaderThatIsBehindWithRefusalsDoesNotHoldHandshakesBack`.

**Cost.** A new name in the ClientHello and a new type of datagram, which earlier programs ignore. While a mailbox is crowded, an idle device tries for its ticket only every 16 to 26 s.
