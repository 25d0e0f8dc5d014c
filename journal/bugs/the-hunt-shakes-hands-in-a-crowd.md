# The hunt for mailboxes shook hands in a crowd

State: fixed

**Found by** `TestInACrowdEditsGoFirst`, after [the hunt](a-return-waits-on-dead-mailboxes.md) was added. No release had it.

**How it showed.** Each device that returned into a crowd made 4.3 handshakes before its vault agreed, or 5.3 with a longer list. The limit is 2. It sent 9.4 messages, against 8.

**Cause.** The hunt opened mailboxes out of turn because a read costs them little. That holds only by datagram. With no lease, each took a handshake, which is what the ramp spares a crowd.

**Fix.** In a crowd, the hunt opens only mailboxes that were leased, and keeps those that are open. The others wait for the ramp, as they did before the hunt. So a device without UDP, in a crowd, still waits on dead mailboxes.

**Test.** The same test, unchanged.
