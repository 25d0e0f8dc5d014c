# A storm fills a mailbox with connections

State: fixed

**Found by** the sudden storm, run on real machines.

**How it showed.** A mailbox that was sent more datagrams than it could read reached its limit of connections, and stayed overloaded. It shut out devices without UDP or a ticket. Nothing was lost, but edits were up to a minute late.

**Cause.** A device cannot tell a server that drops datagrams from a network that does, so it dials. A refused dial took the path down, which cost a ping and a read more. A full server made way only by address.

**What failed.** [Four tunings](../overloaded-mailboxes.md) made it milder.

**Fix.** [Such a dial says that it can wait](../shedding-dials.md), and an overloaded server turns it away. The device then keeps its path and its lease. A full mailbox gives newcomers the places of idle connections.

**Tests.** `internal/server/overload_test.go`, `TestOnlyAnOverloadedServerShedsAndOnlyDialsThatCanWait`, and `internal/sync/courier/crowd_test.go`.

**Cost.** If UDP is blocked just while the server is overloaded, a daemon gets its connection up to 22 s later. Devices of earlier releases, and servers that are not on Linux, shed nothing.
