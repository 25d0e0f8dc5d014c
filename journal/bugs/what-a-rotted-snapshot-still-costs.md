# A rotted snapshot stops backups beside a peer, and its copies are dated late

State: open

**Found by** a model tester, on the real programs.

**How it shows.** Both copies of a chunk must be lost. A device that waits for a peer to send a piece of its snapshot can read and export, but cannot save or back up. After a [stranded base](../a-lost-base.md) has been copied, `log` dates its edits at the copying, so `undo --since` offers to trash them.

**Cause.** The device waits, since giving up the piece would cost records that a peer has. `log` goes by a copy's own revision.

**Not fixed.** No fix was tried. Sync or export in the first case, and undo by ID in the second.

**Test.** `TestABackupGoesOnBesideARottedSnapshot` and `TestACopiedBaseKeepsItsDates` are expected to fail.
