# An address that accepted and failed hid a working one

State: fixed

**Found by** a model tester.

**How it showed.** A server's name had an IPv6 address where something accepted and closed. No edit passed, though IPv4 worked.

**Cause.** Only the TCP connection was raced, and every dial used the same order.

**Fix.** After a failed handshake the same dial tries the next address, which also serves `doctor` and `list probe`. Each redial begins at another address, which covers one that accepts and stays silent.

**Not chosen.** Racing whole handshakes would double the costliest work of an overloaded server. It was not built.

**Test.** `TestAnAddressThatOnlyAcceptsDoesNotHideTheNext`.

**Cost.** A server with two addresses that sheds load gets two connections for each dial. A silent first address costs 22 s at each new connection, which a short `sync` may not have.
