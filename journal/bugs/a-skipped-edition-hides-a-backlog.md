# A backup that skips an edition cannot find a backlog that was left there

State: open

**Found by** [the simulator's check of left edits](../checking-left-edits.md), at seed 22368, and at 1647 with the event `old-backup`. The second story was found by reading. None was tried on the real programs.

**Cause.** Anchors have only word of a large backlog or an attachment. Those lie in the six mailboxes of their author's edition, and no device can name the six of an edition that it has never seen.

| Story | Now | Scenario |
|---|---|---|
| A peer sleeps through two editions. The backlog lies on the middle one, which shares no mailbox with the other two | Fixed. While a peer's edition has none of the author's usual mailboxes, the anchors take the backlog too | `a-reader-skips-the-edition-of-a-backlog` |
| The vault has moved on by an edition since a backup, and the publisher is away during the recovery. `sync` succeeded | Fixed. The sweep is unfinished until the publisher has answered, or a peer has swept | `a-recovery-waits-for-the-publisher` |
| The first story, with a backup in place of the sleeper | **Open.** A backlog was lost in silence. It is now lost with the doubt `unswept`, and an attachment with `attachments` or with none | `known/a-backup-skips-the-edition-of-a-backlog`, expected to fail |

**Why the first fix does not reach the last.** A backup is no peer, so the author cannot know which edition it has. To cover any, every backlog would have to go to the anchors as well, which few servers are for a whole pool.

**Not built.** A head in an anchor could name the mailboxes that have its parts. That changes the format, and has a reader dial servers that a thief may have named.

It takes a recovery, and two editions since the backup, of which the second drops every mailbox that has the backlog, within its week.

**Cost.** A backlog goes to three more mailboxes while a peer is on an edition that far apart. A recovery whose publisher is gone for good has the doubt `unswept` until `forks ack unswept`.
