# A sync left an attachment in one mailbox only

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After `attach` of 50 kB and one `sync`, the file did not come while one mailbox of three was down.

**Cause.** Attachments go on to the next mailbox only for a peer that is known to be away. In a short sync nobody is yet.

**Fix.** A peer that has not answered a sync counts as away there too, as it does for edits. After an upload of over 2 s, the next mailbox still waits for a rest, or for the next sync.

**Test.** `TestASyncSpreadsAttachmentsForAPeerThatHasNotAnswered`.

**Cost.** On a quick link such a sync uploads the file three times, as a daemon does.
