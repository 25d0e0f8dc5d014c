# The monthly cap did not silence a server that is not root

State: fixed

**Found by** a model tester.

**How it showed.** At 99% it logged "operation not permitted", and went on accepting and closing every dial.

**Cause.** Newer Linux needs CAP_NET_ADMIN for a filter on a TCP socket, and the units do not grant it.

**Fix.** The listener asks for a least hop limit of 255 (`IP_MINTTL`, `IPV6_MINHOPCOUNT`), which needs no privilege.

**Not chosen.** Closing the port answers each dial with a reset, and lets another program take it.

**Test.** `TestADeafPortHearsAgain`, on a thread with no capabilities, over IPv4 and IPv6.

**Cost.** A neighbour on the same link that sends with a hop limit of 255 is still accepted and closed.
