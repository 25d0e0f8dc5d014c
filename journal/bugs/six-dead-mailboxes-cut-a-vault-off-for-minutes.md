# Six dead mailboxes cut a vault off for two minutes

State: fixed

**Found by** scripts written for [the outer mailboxes](../reach.md).

**How it showed.** A vault's first six mailboxes were dead, and the next six worked. With no relay, or within two minutes of an outage, an edit missed the 30 seconds.

**Cause.** A device that reached nothing took the fault to be its own network's for two minutes. After an outage it made no visit for as long, whatever had failed.

**Fix.** It tries the outer mailboxes after 8 s. After an outage it goes there if none of the six works.

**Cost.** Each outage of over 8 s brings one try of six more servers, as one of two minutes did. A change of network, or the first welcome, ends those dials.

**Tried.** Leaving them within 5 s of their failure. A device behind a firewall then never got as far as the far mailboxes.

**What is left.** Six that take a connection, or answer a lease, and then say nothing look like a peer that sleeps: [an open bug](an-edit-is-late-through-the-outer-mailboxes.md).

**Test.** The scenarios `six-dead-mailboxes-and-no-relay` and `six-dead-mailboxes-after-an-outage` failed before, in 5 seeds of 5.
