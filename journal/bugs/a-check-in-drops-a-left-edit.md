# A check-in drops a left edit before it is uploaded again

State: fixed

**Found by** the harness of [restores on real programs](../a-slot-is-left-only-when-all-is-kept.md), in one run of 88.

**How it showed.** `sync` said that an edit was left. The device then ran one short command, was put back, and took new keys. In the end all agreed and exited 0, and none showed or held the edit.

**Cause.** A check-in drops every part that it does not name, and only 16 KiB go with it. A removal changes the key, and so the name, of every part. A growing log does the same by regrouping pages.
In that run the short command signed a removal, wrote new heads in 26 boxes, and ended before it had uploaded the pages again. The disk then had the only copy. No restore is needed for this: a device that is destroyed at that point loses the edit too.

Two more faults lay behind it.

- The reader of its own old slot chose pages by their numbers. A renewal had used the edit's number again, and the later pages, which would have shown the branch, were missing. So it never asked for the page with the edit.
- `sync` counted a mailbox as having the edits when no upload was pending there. That is also so after the connection has closed, or the upload has been paused.

**Wrong guesses.** First, that the slot lay at an address which the device had forgotten. A replay on the run's own mailboxes found it at once, with its pages absent, and following the forgotten removals changed nothing.
Second, that the `sync` had claimed too much. Two reruns showed every page in place when it ended. That search did find the last fault above.

**Fix.** A part is kept, and offered under its old key, until the mailbox has what supersedes it (`sync/exchange/superseded.go`). A restored writer's pages are all read until its frontier is here. A mailbox counts only if its own list of parts has the edits.

| Option | Why not |
|---|---|
| Send the whole backlog with the check-in | On a slow link it would time out for ever |
| Rewrite one mailbox at a time | It delays word of a removal, and is no help with one mailbox |
| Keep the old key after a removal | The removed device knows it |

Old parts get only the room that the plan leaves, or they would shut out the new ones for good. So beside a backlog of more than half the quota, some are still dropped early. So are packs of small attachments that are regrouped.

**Tests.** These scenarios each failed before: `a-removal-drops-no-left-edit`, `a-removal-drops-no-left-file`, `a-removal-and-new-keys-drop-no-left-edit`, `regrouped-pages-drop-no-left-edit`, `an-unfinished-upload-hides-no-left-edit` and `word-of-an-edit-is-not-the-edit`.
