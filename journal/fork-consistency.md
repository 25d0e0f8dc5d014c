# What we take from SUNDR and Depot

**Read:** the abstracts of both papers, the MIT 6.824 FAQ and course notes on SUNDR, and a talk's slides and a
reader's summary of Depot. The papers' full text was not to be had, so nothing below leans on their details or figures.

## The problem

Signatures stop a server from inventing history. They do not stop it from showing a device an old history, or two
devices different ones, since all of it is validly signed. And our devices edit offline, so two histories that differ
are the ordinary case and prove nothing.

## SUNDR

Each user signs a vector of everyone's version numbers. An honest server's vectors are totally ordered, so two that
are not comparable expose it. Reads are recorded too: otherwise a server could serve stale data to someone who only
reads, and never be caught. The order comes from a lock at the server.

- **Taken:** the vector, as the frontier in a statement; and "reads count", as the rule that every check-in raises the
  reader's own counter.
- **Left:** the total order over edits. It needs a round trip before each write, and a password must save on a plane.
- **Moved:** the order is demanded of the *mailbox's receipts* instead of the edits. A mailbox does serialise its own
  check-ins, so it can be held to that, and the mailbox signs. The proof is then two signatures by the accused, which
  a stranger can check. SUNDR's evidence is signed by the users, and convinces only them.

## Depot

A fork is treated as concurrency: the two branches are merged as if two writers had made them, and work goes on.
Beacons bound how stale a reader can be without knowing.

- **Taken:** both. A branched chain is two tips in the frontier, and the author's next revision joins them.
- **Left:** evicting a writer that forked. Ours is nearly always a laptop restored from backup, and locking its owner
  out would be the greater harm. It raises an alarm with a proof, and `renew` gives it a clean identity.

## What neither gives

Neither says when a replayed statement is too old, without trusting clocks. We use an echo: a peer was heard no
earlier than the moment when *we* issued the statement that it names. Only our own clock is involved.

## When receipts are passed on

| Option | Bytes (computed, five devices) | Catches |
|---|---|---|
| All three in every envelope | about 660 more on an envelope of about 700 | any hidden check-in |
| An 8-byte claim, full receipts on suspicion | 24 | the same, but only once the writer is online again |
| **All three, after a deposit of revisions and while a peer lags** | 0 on an empty wake | any hidden edit, at the victim's next check-in |

The first does not fit a 16 kB wake. The second fails the case that matters, a writer who has gone to sleep. We chose
the third, and accept that a mailbox which hides only acknowledgements goes unproved: any honest path carries those.

The starting design kept, per peer, the first receipt that it had not echoed. We first thought this necessary, since a
liar can show the writer everything and make its *later* receipts cover the victim's. But the victim's next check-in
raises its counter again, and is then incomparable with whichever receipt it holds. The latest one is enough.

It also had a mailbox say that it is behind when shown a receipt ahead of its disk. The device can work that
out itself, so it presents only a 16-byte incarnation, and the mailbox verifies nothing.

A conviction is a revision, although the starting design let a link key sign only keeps. As gossip it would have needed its own
acknowledgement, storage and bounds; as a revision it is delivered, stored and agreed on by machinery that exists.
The cost is that a stolen locked device can move the vault off mailboxes, though never off the last ones.
