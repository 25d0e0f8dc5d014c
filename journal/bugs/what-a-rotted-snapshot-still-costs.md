# A rotted snapshot stops saves and backups beside a peer

State: open

**Found by** a model tester, on the real programs.

**How it shows.** Both copies of a chunk must be lost. A device that waits for a peer to send a piece of its snapshot can read and export, but cannot save or back up.

**Cause.** The device waits, since giving up the piece would cost records that a peer has.

**Tried.** Leaving the piece out of the backup, as is done for an attachment. The file was written, but a recovery refused it as damaged. That is worse than a backup which fails and leaves the last good file. A recovery would have to [strand the base](../a-lost-base.md), which was not built.

**Until then.** Sync, or export.

**Test.** `TestABackupGoesOnBesideARottedSnapshot` is expected to fail.
