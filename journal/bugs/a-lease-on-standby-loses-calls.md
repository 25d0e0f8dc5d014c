# A lease on a standby relay loses a peer's calls, and nobody is asked

State: fixed

**Found by** a tester of the datagram transport, on the real programs in network namespaces. No release had it.

**How it showed.** One device could reach only a relay that the other had on standby. The other was behind a firewall that forgets a UDP flow after 5 s.
In three runs of four the edit had not arrived after 120 s; with a firewall of 20 s, one of four took 78 s. With no firewall it took 0.5 s.
In the simulator the 30 seconds were also missed with a NAT that changes the port, a block of UDP or a restart of the relay just after an ask, and plain loss.
It also needed no loss at all: if it was the reader that had to move to that relay, a later edit never reached it.

**Cause.** The next ask showed that Packets had been lost. But on standby a device calls only the peers that have not answered in this round, and this one had, hours before.
So it waited for the peer's next call. Those come every 26 s and asks every 26.3 s, so that call after call fell where the firewall was shut.
A NAT that keeps the port draws no `reset`, which was the only sign that moved a path to a connection. The simulator's NAT always changed the port.
A reader that moves says so only once, in a letter too large for a lease. The author dialled, asked nobody and hung up.

**Fix.** After a gap in a lease's count of Packets, or when a connection replaces a lease that has failed, a device greets its quiet peers on that relay.
That costs a dial at each end, also after a standby relay's quick restart. Leaving restarts out was tried, and left a wait of 39 s in one phase of a hundred.

**Test.** The four scenarios `udp-*-hides-calls-on-standby` and `udp-reader-moves-to-a-standby-relay` failed before. The simulator has a `firewall` that keeps the port.
