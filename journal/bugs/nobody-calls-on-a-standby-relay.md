# Two devices that share only a standby relay never agree

State: fixed

**Found by** a tester of the datagram transport, in a run of the real programs and then in 1,500 random scripts that leave two devices one common server.
It needs no datagrams, and the last release's simulator fails such scripts too.

**How it showed.** Both devices had a working path to one relay, and an edit had not arrived after 150 s. In the simulator 16 of the scripts failed on each transport, and had not agreed after 20 minutes.

**Cause.** An author called for a peer only on the servers that it used. It began to use one on standby only when the peer's statement said that it had to.
That statement is sent once, and is lost if the author is not on that relay at that moment. If each device still has two relays, it is never sent there.

**Fix.** For 20 minutes after a change, a peer that is away and has not taken it is called on standby relays too. After that the calls would only add to an idle device's traffic.
None of the 1,500 scripts fails now, on either transport.

**Test.** The scenario `only-a-standby-relay-is-shared` failed before.
