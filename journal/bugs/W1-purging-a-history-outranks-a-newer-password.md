# Purging a history outranked a newer password

State: fixed

**Found by** a model's test of `purge --history` on the real programs. No release had it.

**How it showed.** The desk saved a new password while the laptop, which had made other edits, purged that record's history. Both then showed the old password, with the new one in conflict.

**Cause.** The present values were written again at the vault's logical clock, and the highest clock is shown.

**Fix.** They take the clock just above the record's own changes. An edit whose author had those is never below that.

**Later.** The old password could still be shown if the laptop had also edited that record. The present values are now [not written again](purge-history-passes-for-an-edit.md).

**Test.** `TestThePurgeOfAHistoryDoesNotOutrankANewerPassword`.
