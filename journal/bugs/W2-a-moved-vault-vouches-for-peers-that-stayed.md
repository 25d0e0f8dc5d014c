# After a removal, `sync` exited 0 on the word of mailboxes that no peer had heard of

State: fixed

**Found by** a model tester (the fixes to `sync`): `removal-makes-sync-exit-0-on-empty-mailboxes`.

**How it showed.** With 40 mailboxes, a removal moves the vault to three others. If the old three were slow for 3 s, the remover's `sync` ended after 2 s with an old password, and exited 0.

**Cause.** One answer from a usual mailbox was enough. [A new list](W2-a-further-mailbox-vouches-for-nothing.md) had an exception, and a removal none. By a reading there were two more cases: a peer that has not moved beside one that has,
and an old mailbox that answers alone, after its peers have moved on.

**Fix.** One rule replaces the exception (`Depots` in `internal/routes`, and `internal/schedule/telling.go`). A round needs an answer from the current place, and from each earlier one where a peer may still be, and waits for those.
It is judged after the answers have been read, so one that brings word of a move does not settle the round.

**Wrong guess.** I first required an answer from a publisher's earlier editions too. Three tests failed: peers leave those without a word, and their servers are then shut down. They are waited for, and may fail.

**A second wrong guess.** An earlier list's servers may be gone for good, and a device in a drawer would then make every `sync` exit 7. So I did without them once some peer had left them and the rest had been silent for seven days.
[That gave an old password](W2-sync-exits-0-beside-a-failed-mailbox.md), and the week now holds only for lists that the silent peer never stated.

**Test.** `TestSyncAfterARemovalWaitsForTheMailboxesThatPeersKnow`. The ranks are random, so without the fix it passes when both places have the same three mailboxes, one time in ten.

**Cost.** `sync` exits 7 where it exited 0: while no mailbox of a new list answers, and for up to a week after dead servers are replaced, if a peer has not heard and none answers. It may wait 10 s for them.
