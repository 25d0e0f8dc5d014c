# An accepted purge of the history took a present password at its next edit

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A follower changed a password and purged the history. The owner discarded the change and accepted the purge. After the next `set`, the password before it was in no history.

**Cause.** The list named a value that was still current, and erases whatever it names once that is dead.

**Fix.** Such a purge is refused, like one that would end a present value at once. It can be discarded.

**Test.** `TestAFollowersPurgeOfTheHistoryIsRefused`.

**Since then** a held purge [is never accepted](../refusing-crossings.md), and the code of this fix is gone.
