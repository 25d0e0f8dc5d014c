# What we take from SUNDR and Depot

**Decision.** Devices sign what they hold and compare it, as SUNDR's users do, but edits have no total order, so that a password can be
saved offline. Order is demanded of a mailbox's receipts instead, and two that contradict each other convict it. Where this file says
that every read writes, that was version 1: see [server-protocol-2.md](server-protocol-2.md).

**Read:** SUNDR (Li, Krohn, Mazières and Shasha, OSDI 2004) in full, but only after the design was built, which had
rested on its abstract and MIT's course notes. Section numbers below are that paper's. Of Depot (Mahajan and others,
OSDI 2010) we could get only the abstract, a talk's slides and two readers' summaries, so nothing here leans on its details.

## The problem

Signatures stop a server from inventing history. They do not stop it from showing a device an old history, or two
devices different ones, since all of it is validly signed. And our devices edit offline, so two histories that differ
are the ordinary case and prove nothing.

## SUNDR

Each user signs a hash of their files together with a vector of everyone's version numbers. Before signing the next, a
client checks that the server's list holds its own last one, and that all the vectors in it fall into one order (3.3).
Reads raise the reader's number too. So a server that hides one write makes two users sign vectors that cannot be
ordered, and must keep those users apart for ever after. That is all that can be had with no trusted party online: a
write by someone who then goes quiet can always be hidden (3.2).

- **Taken:** the vector, as the frontier in a statement; and "reads count", as the rule that every check-in raises the
  reader's own counter. Also its rule that a server stores before it answers (5.3), without which a crash looks like a lie.
- **Left:** the total order over edits. It needs a round trip before each write, and even each read, and a password must
  save on a plane. Also the hash trees, groups and per-file permissions: our devices hold everything, and may all write it.
- **Moved:** the order is demanded of the *mailbox's receipts* instead of the edits. A mailbox does serialise its own
  check-ins, so it can be held to that, and the mailbox signs. The proof is then two signatures by the accused, which
  a stranger can check. SUNDR's server signs no history, so two unordered vectors could as well be the work of a dishonest user.
- **Added:** a way on. SUNDR stops at detection, leaves the merge to the application, and encrypts nothing (4).

### What the full text corrected

We had written that SUNDR's order comes from a lock at the server. That is only its teaching version. The built system
has each client announce a signed operation, lets the server order the announcements, and has the client sign the
resulting vector in a second message (3.4). A reader of a file that is being written must wait for that second
message, and the paper says that this cannot be avoided: a write that took effect by one signed message could be held
back by the server and released long after a fork.

Our revisions are exactly such single messages, so **a server can hold an edit back and release it later**. We accept
that. A revision names what its author had seen, so a late one is concurrent with what was written meanwhile: it makes a
conflict, and replaces nothing newer. The one place where lateness gives power is a removed device's edit, and cuts exist for that.

We had also missed that it proposes two of our other defences (3.2): a trusted machine that writes every few seconds, which
is our always-on device's beacon, and clients that publish their addresses and compare notes directly.

### Where we are weaker

| SUNDR | Keystead | Why we accept it |
|---|---|---|
| Seeing any later operation of the other user exposes a fork. | It shows only `diverged`, which is no alarm. Blame needs the receipts, and a lie that ends before the victim's next check-in may go unproved. | A withheld edit and an offline edit leave the same history. |
| A server that comes back with less is caught like any other liar. | Receipts are ordered within one incarnation. A mailbox can claim a restart, which costs it a warning, and the vault only when one device has seen it lose data twice. Two incarnations convict it only if each follows the other. | Volunteers do restore from backups, and devices refill them. |
| The server must keep the data. | A mailbox may say that a deposit has expired, and a relay may drop anything, with no proof left. | Servers are not the store, and five are used at once. |
| A read checks with the server first, and a client may refuse to work while cut off. | A read never waits, so it can return a replaced password. Status says as of when each peer was in step. | A vault must open offline. |
| Version numbers alone compare two histories. | They do not once a device is restored, so we compare hashes. Under a checkpoint only the trails are left, for 8,192 revisions at most. | SUNDR assumes that a client never forgets its last operation (2). Restored laptops break that. |

## Depot

A fork is treated as concurrency: the two branches are merged as if two writers had made them, and work goes on.
Beacons bound how stale a reader can be without knowing.

- **Taken:** both. A branched chain is two tips in the frontier, and the author's next revision joins them.
- **Left:** evicting a writer that forked. Ours is nearly always a laptop restored from backup, and locking its owner
  out would be the greater harm. It raises an alarm with a proof, and `renew` gives it a clean identity.

## Freshness

A beacon tells a reader that it is current only if the reader believes the time written in it. We use an echo: a peer was heard no
earlier than the moment when *we* issued the statement that it names. Only our own clock is involved.

## When receipts are passed on

| Option | Bytes (computed, five devices) | Catches |
|---|---|---|
| All three in every envelope | about 660 more on an envelope of about 700 | any hidden check-in |
| An 8-byte claim, full receipts on suspicion | 24 | the same, but only once the writer is online again |
| **All three, after a deposit of revisions and while a peer lags** | 0 on an empty wake | any hidden edit, at the victim's next check-in |

The first does not fit a 16 kB wake. The second fails the case that matters, a writer who has gone to sleep. We chose
the third, and accept that a mailbox which hides only acknowledgements goes unproved: any honest path carries those.

The first design kept, per peer, the first receipt that it had not echoed. We first thought this necessary, since a
liar can show the writer everything and make its *later* receipts cover the victim's. But the victim's next check-in
raises its counter again, and is then incomparable with whichever receipt it holds. The latest one is enough.

It also had a mailbox say that it is behind when shown a receipt ahead of its disk. The device can work that
out itself, so it presents only a 16-byte incarnation, and the mailbox verifies nothing.

A conviction is a revision, although the first design let a link key sign only keeps. As gossip it would have needed its own
acknowledgement, storage and bounds; as a revision it is delivered, stored and agreed on by machinery that exists.
The cost is that a stolen locked device can move the vault off mailboxes, though never off the last ones.

## A cut covers by hashes only

A removal often arrives before the revisions that its cut names. So that the removed device's old passwords would not vanish meanwhile, a tip that was
not stored covered every lower number. A random lab run then restored both the remover and its target. The tip was lost for good, the target wrote a new
branch with lower numbers, and those edits applied, one of them written 10 s after the removal.

| Option | Verdict |
|---|---|
| Cover by number only what was written before the removal | the thief chooses that time |
| **Cover only what hashes lead to, and let keeps do the rest** | chosen. A device signs a keep, in the removal's own transaction, for what it had stored in time, so nothing vanishes |

It costs a keep from each device that hears of a removal ahead of its cut. Our first form missed that the tip need not be an edit: the records in memory
went on holding what it covered. A second reader found that.

## An alarm on the author's own word

`equivocation` waited for both revisions, so a server could put it off for good by withholding one. The checker had always wanted it at the exchange, and we
had listed the failures as a limit. A reader that had not seen the product split the rule in three ([checker.md](checker.md)): a statement's word about another
device proves nothing, but its signer's own row does.

That alarm has no portable proof. A false checkpoint can put invented tips in an honest device's statement, and only a reader with the same bases can rule those
out. It waits half a second, so that it nearly always comes with the two revisions.
