# After a move, the old paper key opens `moved-from` and its damaged files

State: open

**Found by** a model, as what [an earlier fix](the-old-paper-key-opens-damaged-files.md) left.

**How it shows.** A store is salvaged, and the owner then replaces the paper key. Until `moved-from` is deleted, whoever has both the old key and this disk reads the old vault, and the files kept from the damaged store.

**Why it was filed as a limit.** In one history those files have an edit that the salvage could not read, and that no other device has. In the other they have nothing more. The device cannot tell, since what differs is what it could not read. It takes the safe side and keeps them. The device's own keys are wiped from them, so the grants to the old paper key are the only way left to that edit. They hold nothing that was saved after the move, so they give away no more than a backup from before it.

**What ends it.** Another device that has all edits, or `purge --now`.

**Not built.** The files could be encrypted again as a whole, to the new paper key. That needs a format and a command to read it, for files that no command reads now. To call this a limit has changed no behaviour.

**Test.** `TestAMoveEndsThePaperKeyOfDamagedFiles`: they are kept while the device is alone, and gone once it has a peer.

**Second reading.** A model that wrote none of this finds that it is not a limit, and has opened it again. The argument shows that the files must be kept, and not that the old key must open them. Encrypting them again is right in both histories, and was not built.
`TestTheOldPaperKeyOpensNothingThatAMoveLeaves` is expected to fail.
