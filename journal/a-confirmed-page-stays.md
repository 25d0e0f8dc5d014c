# A confirmed page stays in its slot

**The problem.** `sync` says that an edit is left until some date. But a slot had only what a peer lacked, so the edit went as soon as all had confirmed it, and [two restores then lost it](bugs/a-confirmed-edit-dies-with-its-holders.md). That was called a limit, though nothing forced the author to drop it.

## Options

| Option | Verdict |
|---|---|
| Deposits that the server keeps for a week | Reasoned in an earlier study: a new protocol and store, and the quota becomes a week's throughput |
| [Keep every confirmed page](../lab/trials/keep-every-confirmed-page.patch) | That study measured 43 to 77 kB for a pair of turns after 40, and advised against it. I read it, and did not run it. It drops a page of which a reader has confirmed only the start, keeps other authors' pages and erased ones, and takes a round trip more before each deposit |
| **Keep the pages with the device's own edits, and ask for its head in the first read** | Chosen |
| The same, with the head read only when a write is due | Measured: 2 to 9 kB more for a pair of turns, and that round trip |
| One page with the whole week's edits | Reasoned: sending it again costs about 2 kB an edit and turn, against 0.8 kB for listing a page. And an edit would lie on servers for two weeks |
| A part that lists the kept pages, in place of the head | Reasoned: about a third of the price, but every reader must follow it. Not built |
| Keep only the latest few | A bounded price, for a promise that then depends on how much the owner saves |

## The price

Two devices take turns through three mailboxes in the simulator. Each saves one edit and syncs in a new process. In kB, for a pair of turns, and for a `sync` with nothing to do:

| Earlier turns that week | Before | After | Idle, before | Idle, after |
|--:|--:|--:|--:|--:|
| 1 | 57 | 66 | 7.3 | 7.3 |
| 5 | 57 | 72 | 7.3 | 7.5 |
| 10 | 57 | 79 | 7.3 | 7.6 |
| 20 | 57 | 95 | 7.3 | 7.9 |
| 40 | 57 | 128 | 7.3 | 8.5 |
| 100 | 57 | 224 | 7.3 | 10.3 |

So it passes a fifth from about three left edits a week on each device. Each kept page has a line in every head, and a `sync` writes about nine heads. A slot has at most 256 parts, which bounds it.
Devices that are online together leave nothing, and pay nothing. Every situation of `TestCosts` is within its limits.

A mailbox holds a confirmed backlog for the rest of its week, where the next check-in used to free it. Kept pages give way, the oldest first, to anything that a reader lacks, and all go if the mailbox refuses a check-in. A page whose edits the device has erased goes too.
A check-in that only confirms may now wait one round trip for the device's own head.

In 400 random stories that look for left edits at their end, three lost one after its delivery before, and none does now. Other fixes came in between.

## Attachments, other authors and checkpoints

At first attachments were not kept, nor other authors' pages, nor erased ones. [Each of those lost an edit](bugs/a-checkpoint-drops-a-confirmed-left-edit.md), so the rule is now the plain one: whatever is in the slot stays until it expires, unless the room is needed or the owner has made a purge final.
Pieces of snapshots still go, and so does an attachment that the device has erased.

Two devices take turns through three mailboxes in the simulator, after one attachment was left and confirmed. These are kB, as means of three seeds, with attachments dropped and kept:

| Attachment | The reader's idle `sync` | The author's | A save, and its fetch |
|---|--:|--:|--:|
| none | 7.4, 7.4 | 7.5, 7.5 | 38, 38 |
| 100 kB | 7.4, 7.4 | 7.5, 7.5 | 39, 40 |
| 1 MB | 7.4, 7.4 | 7.6, 7.6 | 40, 42 |
| 10 MB | 7.4, 7.4 | 8.8, 8.8 | 46, 67 |

The larger price is the operator's: a mailbox holds an attachment for seven days, within the quota, where it held it until its author's next visit. One that is short of room is spared that, once it has turned a part away. What it adds to a pool's disks was not measured.
