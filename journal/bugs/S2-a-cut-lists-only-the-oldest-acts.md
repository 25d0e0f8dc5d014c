# Removing or renewing a device undoes its latest acts, once it has signed over 448

State: open

**Found by** a model tester (sizes): `paper-removal-revives-stolen-device` and `renew-reverts-server-list`.

**How it shows.** A device has signed some 450 pairings, removals or server lists, as a daily `servers set` does in 15 months. After `renew` the vault is back on an older list, whose servers may have closed.
After `devices remove --paper` of that device, a stolen phone that it had removed is paired again, and is given the new key.

**Cause.** A removal's cut lists the acts that were signed in time. `cutOf` and `actsBy` in `internal/replica/members.go` list only the 448 that arrived first, so that a thief cannot make his removal too large.
The rest count as signed too late: `Roster.Counts` drops the lists, and `voidOverruled` the removals.

**Tried.** Nothing yet. The cut could leave out lists that later ones have replaced, and put removals first.

**Test.** `TestARenewalKeepsTheLatestOfManyServerLists` and `TestRemovingADeviceWithThePaperKeyKeepsItsEarlierRemovals`. Each passes with 5 lists.
