# A renewal after a restore lost an edit that lay in the mailboxes

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A device left an edit for the others, and its folder was put back. The owner renewed, with `--no-sync` or while only a relay worked. The edit was never applied or held.

**Cause.** The renewal removes the old keys, and no device read a removed one's slots.

**Fix.** The folder [goes back for those slots](../reading-abandoned-deposits.md), also after a recovery that keeps the others. The edit is held.

**Test.** The scenarios `renewal-holds-what-only-mailboxes-have`, `renewal-returns-for-a-left-edit` and `renewal-reads-a-left-edit-after-its-parents` failed 3, 10 and 10 seeds of 10.

**Cost.** Up to three more mailboxes stay open after a renewal until they are read, and the old opening key is kept as long, seven days at most. A thief with the old keys can have one deposit for each slot held.

**What is left** is [an edit behind a forgotten change of members](a-left-edit-behind-a-forgotten-removal.md).
