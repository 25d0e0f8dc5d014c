# A slow copy of an open folder lacked records, and said nothing

State: fixed

**Found by** a model tester (leads): `slow-copy-silently-lacks-records`.

**How it showed.** A backup program copied `vault.db`, the daemon folded its tail and wrote a new one, and the program copied that. The copy lacked
edits that were saved before the copying began, and `status` exited 0.

**Cause.** Generations were random, so a tail from a later time looked like a void one from an earlier time.

**Fix.** A generation is now a random step of up to 2^18 past the last. A tail whose first record is less than 2^32 ahead of `vault.db` shows that the
store is behind. The device opens and raises `restored`, so peers refill it; calling it damaged would have put a last copy out of reach.
Two machines that share a folder are now told apart by 18 random bits, so the tally has become part of the file's stamp.

**Left.** A copy with no `vault.tail` at all, [fixed later](L7-a-copy-without-its-tail-looks-whole.md).

**Tests.** `TestTheStoreIsBehindOnlyIfItsFilesLackWhatWasStored`, `TestACopyWhoseFilesAreFromTwoMomentsSaysSo`.

**Cost.** No change of format. A void tail of an earlier release raises a false alarm once in 2^32 times.
