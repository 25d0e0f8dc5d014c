# Peers do not fetch the left edit of a folder that has run beside its copy

State: fixed

**Found by** a model tester, on the real programs of 0.8.0. The fix was tried in the simulator only.

**How it shows.** Three devices use three mailboxes and a relay, which are all up. The laptop's folder is copied.

1. One of the two folders saves an edit, and syncs while the other's daemon runs. That daemon is stopped.
2. The first folder saves a password and syncs. The edit is called left.
3. The other two devices sync in turn, twice each.

They lack the password until one of the copies syncs again. They exit 7, but the first `sync` can exit 4, with no doubt. No value was lost.
It is a race: repeat the steps up to 24 times, with the folders changing roles. It showed in 9 of 12 random stories, and not when the copies only take turns.

**Cause.** After an overlap the copies write in different lanes. A reader kept one offer for a peer, that with the higher counter. It also told the mailbox that it had both slots up to that counter, so the other was not even shown.

**Fix** (`exchange/lanes.go`). Each of a peer's slots has its own position. An offer that another outranks is read like an abandoned deposit, and again if its parents come later.

**Not taken.** The author could raise its counter past the other lane's before it calls an edit left. The other copy's deposit would then be the hidden one.

**Test.** The scenario `peers-fetch-a-copys-left-edit`. Six such stories failed in all 48 runs before, and in none after.

**Cost.** While a peer has two slots in a box, a head that has changed is read even if its statement has come by relay.
