# An edit can expire early behind a large backlog

State: open

**Found by** a reading of [an earlier fix](a-fresh-edit-expires-with-an-older-part.md).

**How it shows.** Older pages are not sent again if they come to over 16 KiB, or if the visit is cut short. A later edit is then of no use once those have expired, until its author is online again. Its reader knows that it is behind.

**Fix.** Sending them again in check-ins held up the next password on a slow link, and was undone. The mailbox could renew what a check-in keeps.

**Test.** `known/edit-expires-behind-a-large-backlog`, expected to fail.
