# Two dead gateways left a device deaf for 26 s

State: fixed

**Found by** [a survey of bad days](../bad-days.md).

**How it showed.** A device without UDP lost both of its relays in silence. An edit then took up to 27 s, although its other servers lived. No release had gateways.

**Cause.** All its leases went through those two connections, so nothing could reach it until its next ask.

**Fix.** It keeps a connection to each of its four gateways, from its first beat on. A peer's call on a relay on standby then finds it.

**Test.** "An edit as three gateways die", in `TestDeadServersAreNotWaitedFor`, failed 20 runs of 20.
