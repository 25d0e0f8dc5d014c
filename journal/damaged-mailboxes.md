# A damaged mailbox starts again, empty

**Decision.** When any file of a mailbox's store is damaged, the running process moves the whole store aside, opens an
empty one under a new secret for its incarnations, and disconnects its devices so that they refill it. When the fault is
not in the files (no space, no permission, a failed write), it discards nothing and exits with the repair step. A device
never convicts a mailbox for losing data: it warns, and adds a stand-in for a week.

## The problem
The first design wanted one bad block to fail only its boxes, and had a test that it did. That test read; it never
compacted. Box names are random, so a level-0 table spans all keys and every compaction draws it in, and Pebble retries a
failed compaction at once and for ever. With six bytes overwritten, a mailbox with no clients used 98% of a core, wrote
82 MB/s, freed no space, and said `ok` at `/healthz`. A flipped bit in a small store hit the version key, and it never started.
On a full disk, Pebble's `Open` retries its first flush for ever, before the mailbox listens for SIGTERM.

## Options
| Option | Why not |
|---|---|
| Fail only the damaged keys (the first design) | above |
| Cut the bad table's key range out | For a level-0 table that range is everything. Elsewhere it leaves indexes without their heads, since each kind of key has its own range. Not built |
| Copy the readable boxes to a new store | Needs the space twice and serves nobody meanwhile, to save what two other mailboxes and the devices hold. Not built |
| Open read-only on a full disk | A check-in writes, so devices could not use it. Built once reads no longer wrote: see bugs/mailbox-does-not-start-on-a-full-disk.md |

The price is that one bad bit gives every vault on that mailbox a `server-reset` warning.

## Telling damage from a bad day
Pebble marks only some damage as corruption: a missing table, a short one and a missing format marker each come as
something else. So we list what is *not* damage, which is any error of the system but a missing file or a failed read. The
danger is then a full disk that is taken for damage. A test fails each write of a start in turn, and requires that nothing
is lost. It found that Pebble panics in a background goroutine when a folder cannot be flushed, so the file layer now keeps
that error from it.

A flipped bit in `server.key` usually makes another valid key, and the server would have run under it. `server.pub` is the check.

## What was tried
The real program, on a store of 434 MB with eight clients depositing and fetching: a bit flipped in, half cut from, or the
deletion of the oldest and newest table, the log, the manifest and the options, and the deletion of each marker; each with
the mailbox stopped and running. 34 runs of 6 s, one each, by a script that was not kept. No answer was wrong and no
receipts contradicted each other. 33 runs ended serving and healthy, 15 of them after setting the store aside, and obeyed
SIGTERM within 0.6 s. The one whose log was deleted under it exited with the repair step.

A lost end of the log, or a lost manifest marker, is not noticed by the mailbox: it starts with less, under a new
incarnation, and devices report the reset.

## Losing data is not lying
A second reset used to be written into the history as evidence without proof, and every device left that mailbox for as
long as the signer stayed paired. Two restores lost an honest operator the vault for good, and self-healing would have made
that common. The link key signs evidence, so a thief with a locked device could also move the vault off every mailbox.
Now the doubt stays on the device that saw the loss. It adds a rank and does not leave, because its peers may be nowhere else.

## Each kind of damage

| What happens | What the mailbox does |
|---|---|
| A file in `DIR/boxes` is damaged, unreadable or missing | Moves the store to `DIR/boxes.damaged`, goes on with an empty one, and has connected devices refill it. The old store is deleted after a day, or sooner if its space is needed |
| The end of its log or manifest is lost | Cannot tell that from a power cut, and starts with what is left |
| One vault's box disagrees with its own index | Discards that box |
| The store is damaged a fourth time in an hour | Exits: the disk or the memory is failing |
| The disk fills | Refuses deposits until there is space |
| It cannot write at its start, or a write or fsync fails for another reason | Exits |

When it exits, the code is 1 and the last line gives the repair step. A device that finds deposits gone warns of a
`server-reset`. That is no accusation: only two receipts that contradict each other prove that a mailbox lied.
