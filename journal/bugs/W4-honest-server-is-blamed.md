# An honest server can be blamed

State: limit

**Found by** readings ([one](../reading-version-2.md), [another](../damaged-mailboxes.md)) and an [outside check](../promises.md).

**How it shows.** A mailbox is convicted if a snapshot of its memory is resumed, or if two copies run with one key. One bad bit in its store can give every vault `server-reset`. When several sources share a transfer, bad bytes can be logged against an honest one.

**Cause.** In the first two the mailbox has truly signed two histories, or lost one, and no device can tell an accident from a lie. In the third, one source finishes a transfer that another began.

**No fix is possible for the first two.** A device sees only signed receipts. A mailbox that is resumed from a snapshot, or run twice, signs byte for byte what a liar signs who shows an old
view or two. So a rule that spares one spares the other, and the promise that tampering is detected would fail. The harm is the same too: a device is shown a box without a deposit that was accepted.
After a bad bit the mailbox has in fact lost deposits, which is all that `server-reset` says.

**The third is fixed.** It was wider than shared transfers: each piece is sealed by a peer, so a whole item that fails its check is never the fault of the server that carried it.
The log now names no path, and says which device sent the last piece.

**Test.** `TestABadPageIsNotLoggedAgainstAServer`, which failed before. The scenario `mailbox-run-twice` holds the safe side for two copies with one key: the mailbox is convicted, and every edit arrives. It uses the simulator's liar `twins`, since the two cannot be told apart. It once wished for no conviction.

**Cost.** None.

**Second reading.** A model that wrote none of this finds that it is a limit. A liar can run two honest copies, so no format parts them. To convict is the safe side, and costs no edit.
