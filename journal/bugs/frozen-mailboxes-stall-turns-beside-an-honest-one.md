# Three frozen mailboxes stall devices that take turns, beside an honest fourth

State: open

**Found by** a model tester, on the real programs.

**How it shows.** The three usual mailboxes show a frozen view, one on standby is honest, and the devices are never online together. After an import of over 32 KiB, neither it nor a later password came in eight turns each. `sync` exits 7, and no mailbox is convicted.

**Cause,** by a reading. No receipts are left in a mailbox on standby. A reader that sees a newer statement there than in the usual ones does not ask its author to use it in full.

**Fix.** None was tried. One idea: leave receipts on standby too while a peer is behind.

**Test.** `known/frozen-mailboxes-stall-turns`, expected to fail.
