# Removing or renewing a device undoes its latest acts, once it has signed over 448

State: fixed

**Found by** a model tester (sizes): `paper-removal-revives-stolen-device` and `renew-reverts-server-list`.

**How it shows.** A device has signed some 450 pairings, removals or server lists, as a daily `servers set` does in 15 months. After `renew` the vault is back on an older list, whose servers may have closed.
After `devices remove --paper` of that device, a stolen phone that it had removed is paired again, and is given the new key.

**Cause.** A removal's cut lists the acts that were signed in time. `cutOf` and `actsBy` in `internal/replica/members.go` list only the 448 that arrived first, so that a thief cannot make his removal too large.
The rest count as signed too late: `Roster.Counts` drops the lists, and `voidOverruled` the removals.

**Fix.** A cut lists what decides something (`internal/replica/cuts.go`): the latest 16 lists, the admissions that devices rest on, and the target's first removal of each device. The rest fill it up to 448, the latest first.
Several large cuts go into several removals, so that each fits.

**Wrong guess.** Listing the newest is not enough. A paired device's old list was superseded only by a list that the cut then left out, and came back. A list now also supersedes through lists that do not count.

**What is left.** A cut has room for 3,948 acts. A removal that it leaves out still stands, since a roll brings back only the devices that it lists: `TestARemovalStandsThoughNoCutOfItsSignerListsIt`.
A cut that an earlier release has signed stays as it is: run `servers set`, or remove the device again.

**Tests.** `TestARenewalKeepsTheLatestOfManyServerLists`, `TestRemovingADeviceWithThePaperKeyKeepsItsEarlierRemovals`.

**Cost.** A cut grows by 34 bytes for each device that its target has removed, past the 448. 49c67af does not follow lists that do not count, so it can still go back to another device's old list.
