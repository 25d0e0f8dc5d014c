# One rotted bit in a spine kept the vault from opening

State: fixed

**Found by** a model tester (the fixes to rot): `rotted-spine-of-crossed-purges-locks-the-vault`. 49c67af fails too.

**How it showed.** Two devices purged at once and erased. A bit then rotted in a spine, and every command failed for good, although the peer had the chunk. A vault with a forked chain failed in the same way.

**Cause.** A start reads the blocks that overlap or are not straight, to build the history. Without the history a device has no head and no statement, so it cannot ask for anything.

**Fix** (`chunks/spare.go`). Each block that a start needs is stored twice, and either copy mends the other with no peer. The graph reports which blocks it has looked at, so no list of kinds has to be kept right.
The copy is written in the commit that brings the need, or with the first write of an older folder. A rotted block of a checkpoint that is no base is packed anew from the history.

**Tries that failed.**

- The spare in the Meta table. The tester's case passed, but opening audits every table except the chunks, so rot in the spare locked the vault instead. Rotting each copy in turn showed it.
- A spare of every block that is ever read. Ordinary vaults got them too, since choosing a key looks inside a block.

**Not taken.** Building the history around the unread block, and checking the guess by the stored head. That cannot work for a fork, and every later question about the block would need an answer "unknown".

**Tests.** `TestAVaultWithCrossedPurgesOpensWhicheverChunkRots` and `TestAVaultWithAForkedChainOpensWhicheverChunkRots`, which failed before.

**Limits.** If both copies rot, or the only one had rotted under an earlier release, the vault is refused as damaged. Rot in a revision or any other table is now [salvaged](one-bad-bit-refuses-the-vault.md).

**Cost.** One more copy of such a block, 43 KB for a full straight one, until the next checkpoint is erased to. Earlier releases ignore the key, and backups leave it out. Reading a block now hashes it; not measured.
