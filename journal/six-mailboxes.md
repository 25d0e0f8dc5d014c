# When may `sync` succeed on the word of mailboxes?

The rule for success has since been [replaced](what-sync-claims.md). Writing to all six remains.

## The problem

With no peer online, `sync` has only mailboxes to go by. Devices wrote to the first three of six, so the rule had to work out which mailboxes could speak for whom. It had grown by five fixes: sets of mailboxes for each place, and a stored request by which peers followed a device to further ones.
It was still wrong both ways, as tests showed.

- It exited 0 with an old password on a disk that was put back behind a firewall, and when the peer had reached only other mailboxes.
- It exited 7 for good once a vault's first three mailboxes were gone and a device lay in a drawer, and said that no mailbox had answered. If half of 40 go, that befalls one vault in nine.

## Options

| Option | Verdict |
|---|---|
| Need every peer, or every mailbox that a peer could be using | An earlier review by a model proposed it. It ends both false successes, but one dead mailbox beside an absent peer fails every `sync`. Not built |
| Write everything to all six | Twice the uploads, for attachments too. Not built |
| **Write the statement and up to 32 KiB to all six, read all six, and need each peer's slot** | Taken. A mailbox with a peer's slot has its latest statement unless that peer could not reach it. What is left is a [stated limit](../docs/security.md#limits-that-no-design-removes) |

[Networks](../docs/use/networks.md#when-sync-succeeds) has the rule. The request to follow is deleted. The sets of mailboxes remain, but decide only how long to wait.

## What it costs

IP bytes of the real programs, with two relays and eight mailboxes, on a busy machine. Each is one run; the `sync` rows are medians of five in it. With three mailboxes or fewer there is no further one to write to.

| | Before | After |
|---|---|---|
| A `sync` that deposits one password, peer away | 25 kB | 31 kB |
| The peer's `sync` that fetches it | 23 kB | 23 kB |
| A `sync` with nothing new | 15 kB | 15 kB |
| One edit with five daemons online | 18 kB | 18 kB |
| One edit with two of five online, and three minutes | 71 kB | 83 kB |
| Six offline edits | 338 kB | 326 kB |
| Round trips until a waking device has a missed edit | 3.0, or 10.1 for a whole `sync` by mailbox | the same |

A mailbox now holds about twice as many slots, by arithmetic. Its capacity was not measured again.
Receipts go only to and from the mailboxes in use: passing on six in each of six would have been most of the cost, by a reading. So one on standby that lies is convicted only once it stands in.

## What I got wrong

- **A newcomer had no slot.** `join` often ended before any mailbox had answered, and the sponsor's `sync` would then have failed for three days. A pairing now waits up to 2 s for its slots.
- **Nor has a device whose pairing died.** It cannot have news, so it is excused while nobody has heard from it.
- **One limit for a whole deposit** would let a drawer's backlog keep every password out of the further mailboxes. It is counted for each reader, and edits before snapshots and files.
- **A file stopped at the first usual mailbox,** although its reader had said that it could reach none of those. It now also goes to one that the reader named.

## What users lose

- An edit that lies only in mailboxes out of reach no longer fails `sync` in the few cases where the old rule noticed: after a second removal, or on a list that a long-silent peer had stated. That peer is then `stale`.
- `sync` exits 7 for up to three days if no mailbox that answers has a peer's slot, as when the only one has lost its disk, or the peer uses no servers.
- Beside a hung mailbox, a `--timeout` under the wait gives exit 7.

## The exact rule

`sync` exits 0 if no edit is local-only, the device knows of nothing that it lacks, and a peer or a mailbox answered. If only mailboxes did, two more things must hold.

- **It has read all six, or waited for them.** It waits 2 s for each, or six round trips if that is longer, first for the usual three and then for the rest. So a hung mailbox adds 2 s, and one that refuses adds nothing.
  It waits 10 s where no usual one has answered, or a peer's slot is still to be found. A `--timeout` that ends the wait gives exit 7.
  With the rest it reads [the next six](../docs/spec/sync.md#places), unless every peer that is away has been silent for a week.
- **For each peer, one that answered has that peer's slot,** at a [place](../docs/spec/sync.md#places) where the peer may be. A peer that is `stale` is excused, and so is one whose pairing died before it spoke.
  One of the next six counts only for a peer that last said it has to use those.
  A peer that has missed the latest of several removals or renewals can be met only at the vault's first address, and the first mailbox there must have answered.
  The error names the others. Sync there, or remove a device that you no longer use.

After a change of servers, a peer that has not heard is still on the old list. If those servers are gone, sync with it on a local network or by bundle. On a list of relays only, `sync` needs an answer from a device.
Exit 0 does not cover an edit that lies [only where this device cannot reach](../docs/security.md#limits-that-no-design-removes), so `sync` also shows how long ago each peer was heard.
