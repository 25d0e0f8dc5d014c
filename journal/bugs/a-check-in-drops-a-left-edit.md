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
| Keep the old key for new parts after a removal | The removed device knows it |

**Tests.** These scenarios each failed before: `a-removal-drops-no-left-edit`, `a-removal-drops-no-left-file`, `a-removal-and-new-keys-drop-no-left-edit`, `regrouped-pages-drop-no-left-edit`, `an-unfinished-upload-hides-no-left-edit` and `word-of-an-edit-is-not-the-edit`.

## A second reading, and the rest of the fix

That fix gave old parts only the room that the plan left, and knew only of pages with the device's own revisions. A second model read it, and found these gaps.

| Gap | Mend |
|---|---|
| After a removal, a backlog of over half the quota had no room under two keys | It is not sent again. The removed device could read those parts before, so each stays under its key. That also saves the upload |
| Regrouped pages had no room beside a nearly full quota | The old ones come first. New parts are listed only as far as they fit, and each that arrives frees its predecessors. If none fits, the first go with the check-in, which drops and adds in one step |
| Packs of small attachments, pages of acts, parked pages and pages of others' revisions were not kept. An edit is of no use without its parents and its key | All are kept by one rule |
| What the slot offered was stored after the check-in, so a kill in between forgot it. So did an upgrade | Nothing is stored. A connection that would drop parts which it does not know, and not bring all successors, first reads its own head |

**What failed.** Storing every offered part made the state 12.5 kB for 170 small attachments and one mailbox, and the simulator's check of its size refused that. Reading the head costs one round trip, once in a connection, and only while parts are absent.
A device that was not paired first kept its parts beside word of removals that had taken the whole quota. `word-of-removals-outgrows-the-quota` showed it trying for ever, so that word now gets what the parts leave.

**Past the quota.** A backlog that outgrew it was shared anew, and what the share left out was dropped. So was an old part when there was no room for one of its successors. What is called left now [keeps its room, and some to spare](../a-promise-has-room.md).

**Tests.** `a-removal-drops-nothing-of-a-large-backlog`, `regrouped-pages-drop-nothing-beside-a-full-quota` and `a-regrouped-pack-drops-no-left-file` each failed 6 seeds of 6 before. `regrouped-pages-arrive-beside-a-full-quota` holds that the new parts still get in.
