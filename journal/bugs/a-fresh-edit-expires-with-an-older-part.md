# A fresh edit expired with an older part

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A phone was off for a week. A password that was left for it five hours before its return did not come until the laptop was online again.

**Cause.** A part's seven days run from its upload. The new revision's parent was in a part from the first day.

**Fix.** After a device has added a page to a deposit, it sends the older pages again, each in its own place, if they are 12 hours old and come to 16 KiB at most. [Larger backlogs](an-edit-expires-early-behind-a-large-backlog.md) are not mended.

**What failed.** The first version sent a backlog of any size again, a page in each check-in. A model tester found that the next password was then 46 to over 100 s late, where it had taken 5.5 s.

**Not taken.** Having the mailbox renew each part that a check-in keeps. That would cost no bytes, and give the whole week. But a mailbox promises to keep nothing for more than seven days, and those of earlier releases would not do it.

**Test.** The scenario `fresh-edit-outlasts-an-older-part`: 3 seeds of 3 failed before.

**Cost.** While a peer is away and edits are made, up to 16 KiB goes to each mailbox again twice a day. The stored key 791 in a box.
