# Ports that close together pass for a crowd

State: open

Most of this is fixed. What remains needs a mailbox that is overloaded or says so, or two that are dead.

**Found by** the author of [the rule for crowded mailboxes](../idle-devices-in-a-crowd.md), who took it for the rule's price. A model tester then showed on the real programs that it was wider. 0.8.0 does not have it.

**How it showed.** An idle device had an edit after 80 to 102 s, where the code before took 2 to 27. The author shared no relay with it, and one of these held:

1. UDP to two of three mailboxes was newly dropped, and the third lied or lacked the edit.
2. UDP to all three was dropped, and one of them was hung or dead.
3. One of two gateways stopped passing datagrams, and a mailbox behind the other hung.

**Cause.** A mailbox that says nothing may be overloaded or out of reach by datagram, and only a dial tells which. One dial of each by every idle device is the load that the rule removes.
So one mailbox was dialled for all, but only if none had answered, and its silence counted as proof of a crowd. A spared ask also never left its gateway.

**Fix.** One late mailbox is always dialled, and a second if the first says nothing. A handshake has all the late ones dialled, in time for the 30 s. An ask whose gateway has brought no other answer first goes by another.
`TestPortsThatCloseTogetherAreFound` and `TestADeadMailboxDoesNotHideClosedPorts` failed before. A second model read the first form, and found that a relay could confirm a crowd, and that the ask did not really leave its gateway.
`TestACrowdedRelayDoesNotHideClosedPorts` and the two tests of a bad gateway are that reader's.

**Cost.** The promise comes before the target of 1.5, which is now missed by more. These are idle devices in the model at load 2, where the overload ended after 20 to 45 s in every run.

| Rule | Times the usual, each run |
|---|---|
| No dial if a mailbox has answered, and one silence confirms | 1.6 |
| Always a dial, and one silence confirms | 1.8, 1.9, 1.9; with gateways left, 2.0 thrice |
| **Always a dial, two silences confirm, and gateways are left** | 2.2, 2.2, 2.3 |
| Silence never confirms, and the next is dialled | 2.8 to 3.5, in six |
| After one silence all are dialled | 3.6 |

A third of the model's mailboxes are dead, and half of the dials that were turned away took longer than the device waited. [The storm's runs](../the-storm-once-more.md) have the figures on real machines.

**What remains.** Half of the mailboxes are late, one of them turns a dial away or two are dead, a relay is connected, and the only path that delivers is a mailbox whose UDP has just been blocked. That one is dialled after 92 s in the test, and by a reading after 3.5 minutes at most.
A liar can play the overloaded mailbox. Nothing is lost, and an edit, a `sync` or a wake dials as before.
A sealed word that a mailbox sends unasked, for the asks that it has dropped, would end the doubt. It costs two thirds of answering those asks, and was not built.

**Test.** `TestClosedPortsBesideACrowdedMailboxAreFoundWithinThePromise`, expected to fail. `TestOtherMailboxesCannotKeepADeviceFromOneForGood` holds the bound.
