# Handshakes greet a server that is back

State: fixed

**Found by** the lab's [light devices](../light-devices.md).

**How it shows.** A mailbox that returns from a silent outage is sent a handshake by about two in five of the devices that watch it. They need none, and at production size they would fill it.

**Cause.** Datagrams to a dead server are seconds apart, and a dial beside them hangs for 8 s with a SYN each second. The dial got through first.

**Fix.** Such a dial waits before its handshake, while one more datagram is tried (`Courier.Reached`).

**Test.** `TestAnOutageIsWaitedOutCheaplyAndEndsWithoutHandshakes`, whose dials now hang as real ones do. All 30 seeds fail without the fix.
