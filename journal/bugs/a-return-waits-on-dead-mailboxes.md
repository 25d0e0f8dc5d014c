# After an outage, a device waited on dead mailboxes while others had its edit

State: fixed

**Found by** a model's study of the storm, in traces of real devices. It set their p99 on idle servers.

**How it showed.** If a vault's first three mailboxes were dead, an absent peer's edit came after about 10 s. If the one that answered hid it, after 20 s.

**Cause.** After an outage paths opened one at a time, 3 s apart, and ranks 4 to 6 waited 10 to 20 s. A device that was told of its network's return read all six, and closed those three at the first welcome.
And only two first reads asked for small parts, so an answer from a third needed a dial to fetch the edit.

**Fix.** A hunt opens one more mailbox every 0.4 s until two have answered. One that is open by datagram stays open. Each first read after an outage asks for 3 kB of parts.
A wake whose usual mailboxes have made no sound reads the further ones after 0.5 s, not 1.

**Test.** The scenarios `a-return-does-not-wait-on-dead-mailboxes` and its twin by datagram failed before, in 4 and 2 seeds of 5. The shorter wait at a wake has no test of its own.
