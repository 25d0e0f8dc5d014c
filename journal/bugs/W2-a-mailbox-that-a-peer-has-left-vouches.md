# `sync` exits 0 with an old password, on the word of a further mailbox that a peer has left

State: open

**Found by** a model tester (the fixes to `sync`): `mailbox-that-peer-has-left-makes-sync-exit-0`. 49c67af has it too.

**How it shows.** A firewall at work refuses the usual mailboxes, and the laptop follows the phone to further ones. At home it stops following, and then changes a password. Back at work, the phone's `sync` exits 0 with the old one, until the laptop has synced and followed again.

**Cause.** [A further mailbox counts](W2-a-further-mailbox-vouches-for-nothing.md) if it holds the latest statement of each peer that this device knows. One that a peer has left still does.

**Tried.** Nothing, for lack of time. A device could note when it last told its peers that they need not follow, and count a further mailbox only for statements that answer a later request. That must outlast a restart.

**Test.** `TestKnownAMailboxThatAPeerHasLeftLetsSyncSucceed`.
