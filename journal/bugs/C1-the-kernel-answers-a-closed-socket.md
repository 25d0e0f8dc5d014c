# The proxy's test counted the kernel's answer to a closed socket

State: fixed

**How it showed.** `TestAProxySettingAppliesAtOnce` failed once in a whole run: "98 bytes went round the proxy". With eight copies on two busy cores it failed in 3 of 82 runs, each time by the same 98 bytes.

**Cause.** A count by protocol, address and length showed one ICMP packet to the mailbox. A device that is given a proxy closes its sockets with no farewell, so the mailbox still has its lease, and sends a notice there when the peer leaves an edit.
The kernel answers that the port is closed. The program sends nothing, and the mailbox had the address already. Our guess, not checked: only on a slow machine does the peer leave the edit before the relay has carried it.

**Fix.** The test was wrong. It already left out the kernel's last headers on closed connections, and now leaves out "port unreachable" too, which the program has no socket to send. Every UDP datagram and every TCP segment with data still counts.
