# Damage to the attic went unseen, or cost its attachments

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `doctor` passed an attic file with a flipped bit. After the store's note of the attic was lost, `undo --paper` brought a record back without its attachment.

**Cause.** Only the paper key read the attic, and only that note kept its chunks.

**Fix.** `Verify` checks each file against the hash in its name. A salvage notes the files again, and lets them keep every chunk that nothing else names. A damaged file is not mended.

**Test.** `TestVerifyReadsTheAttic` and `TestALostNoteCostsTheAtticNoAttachment`, both seen to fail before.

**Cost.** `doctor` fails until a damaged file's 30 days are over, or `purge --now`.
