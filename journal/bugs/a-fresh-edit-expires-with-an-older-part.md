# A fresh edit expired with an older part

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A phone was off for a week. A password that was left for it five hours before its return did not come until the laptop was online again.

**Cause.** A part's seven days run from its upload. The new revision's parent was in a part from the first day.

**Fix.** A device that adds a page to a deposit sends the older pages again, each in its own place, if they are 12 hours old. If they come to over 256 KiB it does so at three and a half days. So an edit lasts at least six and a half days, or three and a half behind a large backlog. A visit that is cut short leaves the rest until that time has passed again.

**Not taken.** Having the mailbox renew each part that a check-in keeps. That would cost no bytes, and give the whole week. But a mailbox promises to keep nothing for more than seven days, and those of earlier releases would not do it.

**Test.** The scenarios `fresh-edit-outlasts-an-older-part` and `fresh-edit-outlasts-an-older-import`: 3 seeds of 3 failed before.

**Cost.** While a peer is away and edits are made, what it lacks goes up again at that pace, but for attachments. The stored key 791 in a box.
