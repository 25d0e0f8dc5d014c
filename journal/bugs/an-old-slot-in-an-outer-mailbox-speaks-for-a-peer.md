# An old slot in an outer mailbox let `sync` exit 0 with an old password

State: fixed

**Found by** a model tester, on the real programs with 14 mailboxes.

**How it showed.** A device's network blocks the vault's first six mailboxes. Its peer saves a password, and leaves it in those. `sync` reads the next six, exits 0, and `get` prints the old password.
`22f47cc` exits 7, and so did this build if the peer had never written to an [outer mailbox](../reach.md). But it does that daily while any peer is silent.

**Cause.** A mailbox with a peer's slot speaks for that peer, since a device writes to all that it reaches. That holds only for the first six, and the rule was not changed when the others were added.

**Fix.** An outer mailbox counts only for a peer whose latest statement says that it has to go that far. That holds at home too, and for the answer from the current place that a slot at home needs.

**Cost.** If all of the first six hide slots in silence, `sync` exits 7 although edits arrive by the outer ones. They come an hour late there, so that is true.

**Test.** `TestAnOuterMailboxSpeaksOnlyForAPeerThatUsesIt` failed three runs of three.
