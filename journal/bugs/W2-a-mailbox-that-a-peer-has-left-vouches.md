# `sync` exited 0 with an old password, on the word of a further mailbox that a peer had left

State: fixed

The rule and the tests below have since been [replaced](../six-mailboxes.md). An edit that lies only out of reach is now a stated limit.

**Found by** a model tester (the fixes to `sync`): `mailbox-that-peer-has-left-makes-sync-exit-0`. 49c67af has it too.

**How it showed.** A firewall at work refuses the usual mailboxes, and the laptop follows the phone to further ones. At home it stops following, and then changes a password. Back at work, the phone's `sync` exited 0 with the old one.

**Cause.** [A further mailbox counted](W2-a-further-mailbox-vouches-for-nothing.md) if it held the latest statement of each peer that this device knew. One that a peer has left still does.

**Fix.** A peer follows for as long as the last statement that it has of this device asks for that. So the device stores, for each further mailbox, the counter since which *all* its statements have asked for it
(`internal/replica/follow.go`). The mailbox counts only if each peer's statement there echoes that counter or a later one. The request ends when a usual mailbox answers, and that is on disk before any peer can hear of it.
Two things follow from that:

- A new process states the stored depth from its first statement. It used to begin at none, which would have ended the request at every `sync`, and so made each exit 7.
- A peer answers a request in the further mailboxes even with nothing to deposit, once in each round in which it hears one. It may never have seen the last one end.

**What I missed.** The test then failed once under load. The peer had signed a statement on reading an earlier request in a usual mailbox, and answered the later one with it, so its echo was too old and `sync` exited 7 for one more turn.
With the peer's dials delayed that was 6 runs of 48. The answer is now signed after its mailbox has been read: 0 of 48.

**Not taken.** A farewell that the peer writes as it leaves. If that one write fails, the answer is wrong again.

[A move of the whole vault](W2-a-moved-vault-vouches-for-peers-that-stayed.md) had the same fault.

**Left.** A disk that is put back to the time of a request still believes in it, until it meets a sign of the restore. `TestARestoredDiskDoesNotTrustAMailboxThatItsPeerHasLeft` shows that.
In that test nothing writes a further mailbox after the copy. So the disk, and every mailbox that answers, are just as if nothing had happened since, and there the manual promises exit 0. No rule can tell the two apart.

- *Never believing a further mailbox* was tried. It ends the fault, and fails `TestSyncBehindAFirewallSucceedsOnlyOnceItsPeerFollows` and the test below: behind such a firewall every `sync` with no peer online would exit 7, for good.
- *Asking on until the end of the request has been written to each further mailbox* was not built. It helps only if the peer still reaches them, and only if the restored disk has not passed that counter. Each start takes a new block of counters, so it often has.
- *Asking for a week after the last need, and believing for no longer* was not built. It too needs a peer that reaches them, and each short outage would have all peers write up to six mailboxes for a week.

**Test.** `TestAMailboxThatAPeerHasLeftCountsOnlyOnceItFollowsAgain` failed before.

**Cost.** Each time that a device comes back behind such a firewall, its `sync` exits 7 until every peer has had a turn. A peer that follows writes the further mailboxes once more in a round. The state has one new optional field for each.
