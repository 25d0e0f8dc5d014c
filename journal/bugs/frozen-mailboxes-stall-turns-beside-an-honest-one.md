# Three frozen mailboxes stall devices that take turns, beside an honest fourth

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The three usual mailboxes showed a frozen view, one on standby was honest, and the devices were never online together. After an import of over 32 KiB, neither it nor a later password came in eight turns each.

**Cause.** A mailbox on standby gets only the statement of a large deposit. Its reader knew that it was behind, but nothing told the author where to leave the rest.

**Fix.** A reader that is behind a peer which is away, and finds that peer's news only in further mailboxes, states their rank as its reach. The author follows that, as it does for a peer behind a firewall. Earlier releases follow it too.

**Test.** The scenario `frozen-mailboxes-stall-turns`: 4 seeds of 4 failed before.

**Cost.** One more check-in in each mailbox by the reader, and the deposit in up to three more mailboxes.
