# Peers do not fetch the left edit of a folder that has run beside its copy

State: open

**Found by** a model tester, on the real programs of 0.8.0. Not run again since.

**How it shows.** Three devices use three mailboxes and a relay, which are all up. The laptop's folder is copied.

1. One of the two folders saves an edit, and syncs while the other's daemon runs. That daemon is stopped.
2. The first folder saves a password and syncs. The edit is called left.
3. The other two devices sync in turn, twice each.

They lack the password until one of the copies syncs again. They exit 7, but the first `sync` can exit 4, with no doubt. No value was lost.
It is a race: repeat the steps up to 24 times, with the folders changing roles. It showed in 9 of 12 random stories, and not when the copies only take turns.

**Cause,** partly a guess. After an overlap the copies write in different lanes. `Mailbox.TakeOffer` keeps one offer for a peer, that with the higher counter. The author does not raise its counter past the other lane's before it calls its edit left.

**Suggested fix,** not tried. Keep an offer for each slot.

**Test.** None.
