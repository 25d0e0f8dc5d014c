# A storm fills a mailbox with connections

State: open

**Found by** the sudden storm, run on real machines.

**How it shows.** A mailbox that is sent more datagrams than it can read reaches its limit of connections, and shuts out devices without UDP. It is still behind half a minute after the last return.
Nothing was lost, but devices are late: before the changes below, up to 40 s.

**Cause.** A device cannot tell a server that drops datagrams from a network that does, so in the end it must dial. Each request that it gives up costs a ping and a read more.

**Tried.** Four changes make it milder, and others did not: [overloaded mailboxes](../overloaded-mailboxes.md).

**What may cure it.** A cheap answer that says "busy" to a read, and a first message of the handshake that says whether the device has no other way. Both change the format. More cores or mailboxes avoid it.

**Test.** `TestMailboxesThatDropMostDatagramsAreSeldomDialled` is expected to fail.
