# An attachment that is slow to upload is left in one mailbox

State: fixed

**Found by** a reading of [an earlier fix](an-attachment-is-left-in-one-mailbox.md).

**How it showed.** After one `sync` on a slow link, a file did not come while one mailbox of three was down.

**Cause.** After an upload of over 2 s, the next mailbox waited nine times as long, and a `sync` does not stay for that.

**Fix.** A sync makes a second copy with no rest. The third still waits for one, or for the next sync.

**Test.** The scenario `slow-attachment-is-in-two-mailboxes`, which failed before.

**Cost.** Such a sync takes twice as long, and may so reach its `--timeout`.
