# A rotted snapshot stopped backups beside a peer

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Both copies of a chunk must be lost. A device that waited for a peer to send a piece of its snapshot could read and export, but not back up. Its local-only edits then had no second copy.

**Cause.** The device waits, since giving up the piece would cost records that a peer has, and a recovery takes no base that is not whole.

**Tried.** Leaving the piece out of the backup, as is done for an attachment. The file was written, but a recovery refused it as damaged.

**Not chosen.** Having the recovery [strand the base](../a-lost-base.md). It would have to change the store before it can load it, and so before it can check the backup's signature.

**Fix** (`device/driver/remains.go`). The writer strands the base in a copy in memory, and backs that up. The folder goes on waiting. The backup says that it is short, so it replaces no file, and a device that is recovered from it has the doubt `lost`. The first version lacked that doubt, which its test found.

**What is left.** The waiting device refuses saves, with an error. A save names what it replaces, and the lost piece may have that. A sync ends the wait, as does `recover --keep-others`.

**Test.** `TestABackupGoesOnBesideARottedSnapshot`, which was expected to fail. It now also recovers from the file.

**Cost.** Such a backup reads the whole store once more, under the lock. Not timed.
