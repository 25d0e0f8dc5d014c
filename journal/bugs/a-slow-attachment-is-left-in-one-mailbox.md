# An attachment that is slow to upload is left in one mailbox

State: open

**Found by** a reading of [an earlier fix](an-attachment-is-left-in-one-mailbox.md).

**How it shows.** After an upload of over 2 s, the next mailbox waits nine times as long. A `sync` does not stay for that, and still counts three mailboxes. If that one is down, the file waits.

**Fix.** None was built. A sync could stay for enough copies, at twice the time or more.

**Test.** `known/slow-attachment-is-in-one-mailbox`, expected to fail.
