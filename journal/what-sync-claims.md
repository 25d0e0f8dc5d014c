# What does exit 0 from `sync` claim?

## The problem

By [the earlier rule](six-mailboxes.md), any one answer would do, and a mailbox whose wait had run out counted as read. Model testers got exit 0 with an old password in five ways, and five tests of such cases had been cut to fit the rule.
The verdict came from timers in two packages, so nobody could say what it promised.

## The rule

An `Inquiry` notes when a `sync` began. Each link keeps when it was last read and last refused. From those, `tally.Judge` says both whether to wait and how the `sync` has gone. [Networks](../docs/use/networks.md#when-sync-succeeds) has the rule.
The count of telling rounds, the extra waits of 5 and 18 s, and the watch on slow names are deleted. The scheduler's waits remain, for servers that a `sync` can do without, and decide nothing.

## Options

Only the one taken was built.

| Author and reader, for 1 to 6 mailboxes | Verdict |
|---|---|
| One, and all | One dead mailbox fails every `sync` |
| Half, and most: 3 and 4 of six | An author that is short would always fail too, which is tidy. But a vault whose first three are gone would exit 7 for good, which was a bug before |
| 2 and 1 of two | One dead mailbox of two would fail nobody, but no edit could then be called left, and a reader would exit 0 beside one in the other mailbox |
| **1, 1, 2, 2, 3, 4 and 1, 2, 2, 3, 3, 3** | Taken. A reader needs most, and never more than the three that it keeps in use |

Both need their number at home as well, since either may have moved by a removal that the other has not heard of.

| Question | Choice |
|---|---|
| Wait out `--timeout` after a refusal? | No. A closed port is an answer, and each `sync` or removal with no network would take 30 s |
| Does `stale` excuse all reading? | No. After three days switched off, all of a device's peers look stale. It needs one peer, or enough mailboxes of its own place |
| Fail an author whose edit is synced, but left in too few? | No: it warns. With three of six gone it would fail for as long as a device lay in a drawer |
| Keep a list of answers for each round? | No: times on the links. A second `sync` starts a new round, which would wipe what the first had heard |

## What I got wrong

- A `sync` that had read enough and was behind did not wait for a mailbox that was being dialled again. That answer is needed too.
- Home on an earlier edition was left once a peer had confirmed the last removal. If that peer then signed another, the two shared no place. It now stays in use while a peer may be on that edition.
- I expected every device to notice that its mailboxes had been put back. One whose last receipt is older than the snapshot cannot.

## What it costs

- With a peer away, `sync` exits 7 beside one dead mailbox of two, behind a firewall that leaves too few, or while that peer may be on a list or edition whose mailboxes are gone. Edits move as before.
- If those mailboxes are silent, it takes its whole timeout.
- The first mailbox at home is no longer needed by itself for a peer that has missed several removals. A daemon there writes only to that one, and calls nothing left unless `sync` is run.
- A `--timeout` that cuts short the wait for a mailbox that is not needed no longer fails.

## Tests

`TestEveryReaderThatSucceedsMeetsEveryAuthorThatLeftEnough` tries every pair of sets. `TestNoSyncSucceedsWithoutAnEditThatWasCalledLeft` has three real devices take 30 seeded turns behind changing firewalls, across two removals, for each length of list.
