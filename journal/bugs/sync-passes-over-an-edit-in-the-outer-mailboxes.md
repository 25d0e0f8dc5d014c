# `sync` exited 0 without an edit that lay in mailboxes which it could reach

State: fixed

**Found by** a model tester, on the real programs with 14 mailboxes.

**How it showed.** An author's firewall blocks the vault's first six mailboxes, or their disks are so full that they refuse every write. It leaves a new password, or a removal, in [the next six](../reach.md) at once.
The reader's `sync` reads only the first six, finds the author's older slots, and exits 0. `get` prints the old password. With five of the six bad, the edit arrived.

**Cause.** A reader went further only if it saw failures itself, or hourly. Here it sees none, and the author cannot tell it.

**Fix.** Every `sync` reads the outer mailboxes while a peer is away, together with ranks 4 to 6, so its exit code waits for them too.
A peer that has been silent for a week is no reason to. It is `stale`, and exit 0 does not cover it.

**Cost.** A `sync` with no news and its peer off, in bytes on the link, three runs each: from 10.0 kB to 16.2 by datagram, and from 15.6 to 26.8 on TCP alone.
One that comes an hour after the last already paid that. By the rule for waits, a hung outer mailbox adds up to 2 s. A device that only stays online is as before.

If all of the first six are black holes and no peer is found, `sync` takes 28 s to exit 7, where it took 9. It now meets the wait for a late mailbox, as one with five such and an empty sixth already did.

**Not taken.** Reading them after the first six have answered. That cured it too, at the same bytes, but takes another flight.

**Test.** `TestSyncFindsAnEditThatOnlyOuterMailboxesWouldTake`.
