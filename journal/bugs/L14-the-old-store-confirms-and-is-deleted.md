# The vault that a device had left took edits, and was then deleted

State: fixed

**Found by** a model, on the real commands, from a lead of the move's author. It repeated, and passed when that folder was only read.

**How it showed.** After a move with no network, the owner ran `keystead --dir moved-from sync` to tell the others. That stored a peer's edit, which the peer then called synced. A save there succeeded too, after `paper-key stay`.
Once another device had followed, the folder was deleted with both.

**Cause.** The old store opened like any device's, but its deletion goes only by what the new vault has.

**Fix.** It opens only for reading, as another user's folder does. A copy of it elsewhere can still be written, and nothing deletes that.

**Test.** `TestTheOldStoreCanOnlyBeRead`, which failed before.
