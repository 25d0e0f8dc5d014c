# `sync` exited 0 with an old password that only a failed mailbox had replaced

State: fixed

The rule below was [replaced](../six-mailboxes.md) by one that brought the fault back, and that by [overlapping sets](../what-sync-claims.md), which also end what is left below, a publisher's earlier edition included. The tests are now in `test/sync_unread_test.go`.

**Found by** a model's reading of what [two](W2-sync-misjudges-where-peers-deposit.md) [fixes](W2-a-moved-vault-vouches-for-peers-that-stayed.md) had left, as rows 1 to 3 of [the remainders](remainders-of-fixed-bugs.md). The fourth case came from a reading during the fix.

**Cause.** One mailbox's answer was taken to speak for a peer that may have deposited only in others.

**Fix.** Of every set of mailboxes to which a peer may be writing, one must answer (`Depots` in `internal/routes`).

| How it showed | Fix |
|---|---|
| A second removal that this device had not heard of, while none of the three mailboxes at home answered | A device cannot rule out such a removal. So once the vault has moved, home is always needed |
| The peer could not reach the first mailbox at home, and the remover reached only that one | Such a peer now writes to both of the others, and the remover needs the first and one of those |
| A peer that was silent for a week left an edit on the old list, whose mailbox then failed | The list that a peer last stated is needed however long it is silent. The error names that peer |
| The remover could not reach the first at home, and its peer read only that one | A `sync` with a peer unheard reads all three, on standby |

A week's silence still excuses two things, because a device that returns leaves word first. It begins with a visit to all three mailboxes at home, and on taking a new list it writes to those of its old one.
So it is not expected at the first at home alone, nor on a list that it has never stated, such as one that was set by mistake.

**Not taken.** Needing all three at home after a second removal: any one dead mailbox would fail every `sync` for a week. Writing to all three always: two more connections and deposits, for good.
Excusing an old list whose mailboxes have failed for a week: to this device, servers that are gone and servers that only it cannot reach look alike, and the test has the second.

**Left, by a reading.** If a peer reaches none of the mailboxes that answer this device, `sync` exits 0 without its news. That holds in any vault, and only needing every mailbox would end it.
A publisher's earlier edition may still fail, since peers leave it without a word. A peer on 49c67af that cannot reach the first at home writes to only one other.

**Tests.** In `sync_places_test.go`. `TestSyncFailsIfNoMailboxAtHomeAnswers`, `TestSyncFailsIfAPeerHadToGoPastTheFirstMailboxAtHome`, `TestSyncFailsIfALongSilentPeersMailboxDoesNotAnswer`
and `TestSyncReadsPastTheFirstMailboxAtHomeIfTheRemoverHadTo` each failed 2 runs of 2 before. Two more there check that one dead mailbox, and a device in a drawer, still give exit 0.

**Cost.** No format changes. When no device answers, `sync` now exits 7:

- after any removal, for as long as all three mailboxes at home are dead or behind a firewall;
- after a change of servers, if the old ones are gone and a device never heard of the change, until it is synced or removed. That used to end after a week;
- for a week after a second removal that a peer has not confirmed, if the first at home is the only one of several to answer.

After a removal, with the peer away and a list of two or three mailboxes, a `sync` took 0.27 s where it took 0.15. With one of them paused, other than the first at home, it took 4 s where it took 2. Those are single runs on a busy machine.
