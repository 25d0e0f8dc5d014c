# `sync` exited 0 with an old password, on the word of a mailbox that no peer uses

State: fixed

The rule and the tests below have since been [replaced](../six-mailboxes.md). An edit that lies only out of reach is now a stated limit.

**Found by** a model tester (the fixes to paths), in `standby-mailbox-makes-sync-exit-0-behind`, `firewalled-sync-exits-0-and-never-gets-edits` and `distant-device-never-goes-on-standby`.
The exit code was a regression from [standby](H5-firewall-hides-shared-servers.md).

**How it showed.** The usual mailboxes were busy for 3 s, or behind a firewall that drops packets. A further one answered with an empty box, and `sync` said "in step". Behind the firewall that never ended.
And a device 400 ms from its servers never read what a firewalled peer had deposited.

**Cause.** Any mailbox's answer counted. The round ended after 2 s, before a dial could fail, so the device never said that it had to go further. And distance was taken for a crowd, which put standby off for longer than a `sync` lasts.

**Fix.** One rule, in `schedule/telling.go`: an answer counts only from a mailbox where peers deposit. That is a usual one at the current address, or one that holds the latest known statement of every peer.
So a mailbox at the vault's first address no longer vouches after a removal, which was the same mistake. The round then does what it takes to get such an answer:

- With a peer unheard, it waits until a usual mailbox has answered or all have failed.
- A device states its depth whenever it uses a further server, and writes that to the stand-ins if no usual mailbox works.
- A `sync` always goes on standby before it ends with a peer unheard. A daemon puts that off only while answers are late, not just slow, or a narrow link has work to do. Putting it off on any narrow link failed 10 of 10 seeds at a round trip of 1.2 s.

**Not taken.** Counting only the usual mailboxes: a firewalled device would exit 7 for ever. Depositing in all six, with no standby: twice the uploads for everyone.
Waiting for every dial: one dead mailbox would cost each `sync` 8 s.

**What followed.** A further mailbox still counted if a peer was last heard of there, and had since deposited only in usual ones that this device could not reach. [That is fixed too](W2-a-mailbox-that-a-peer-has-left-vouches.md).

**What this missed.** A model tester (the fixes to `sync`) showed in `empty-new-mailbox-makes-sync-exit-0` that the empty mailboxes of a list that the owner had just set counted as usual.
They now count only once some peer is known to have heard of the list, so until then `sync` exits 7 if the old mailboxes and all peers are out of reach. A peer that has not heard, beside one that has, is still not waited for.
`TestSyncAfterAChangeOfServersWaitsForTheMailboxesThatPeersKnow` failed before.

**Tests.** `TestSyncWaitsForTheUsualMailboxes`, `TestSyncBehindAFirewallSucceedsOnlyOnceItsPeerFollows`, and the scenario `firewall-and-a-distant-peer`. Each failed before.

**Cost.** With a peer away and every usual mailbox silent, `sync` takes up to 10 s where it took 2. It exits 7, not 0, while only stand-ins answer and some peer has not been there.
