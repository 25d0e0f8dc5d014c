# Word of a removal was dropped, and the removed phone met a recovered device

State: fixed

**Found by** a model tester (the meeting of strangers): `removed-phone-meets-the-recovered-device`. It came with [that meeting](W2-strangers-never-meet.md), and was in no release.

**How it showed.** A phone was paired and removed after a backup. In about one vault of three it never heard of that, met the device recovered from the backup, and read new passwords.

**Cause.** Awaited replies were only counted. One that came unasked with its slot, and again when asked, counted twice, so the last slot's reply was dropped.
And a device answered a stranger at once, while other slots and mailboxes were still to be read.

**Fix.** Replies are awaited by slot, and those that come unasked are left out. `internal/schedule/hearing.go` puts off showing credentials live, answering them, and reading an answer,
until each working mailbox has shown its slots and their replies. The steps are dropped if the device is by then no longer paired.

**Tests.** `TestAReplyThatComesTwiceCrowdsOutNoOther` failed before. `TestARemovedPhoneHearsOfItBeforeItMeetsARecoveredDevice` walks the whole path, but passed before too,
since its dismissal also comes unasked. The scenarios `removed-stranger-hears-every-mailbox` and `removed-stranger-hears-before-a-relay` test the order.
With no wait they fail 7 and 3 of their 20 seeds. The first also fails 5 with any one of the three steps not put off, or with replies not awaited. Neither shows in those seeds that the steps are dropped.

**Cost and limits.** A silent mailbox delays a meeting, as [a slow one must](S4-a-slow-mailbox-is-not-waited-for.md). [What is left](S4-a-removal-that-the-backup-lacks.md).
