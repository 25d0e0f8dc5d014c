# A third address got both sites' logins

State: fixed

**Found by** a model tester, with the real programs and the browser's host.

**How it showed.** Two devices added one path, for a bank and for a forum. The owner ended the conflict of addresses by typing a third, which was then offered both passwords and the bank's PIN. After that, or after `rm --field url`, the forum's `url2` got the bank's PIN.

**Cause.** Only a write that picked one of the rivals counted as a choice. Any other address passed for a move, which takes all values along, and a removal was not looked at.

**Fix.** Any write that replaces the addresses of several sites is a choice. If it picks none of them, only what every side had comes along, further addresses and patterns too (`choice.sides`). Undoing it, or typing one of the old addresses, gives that site its login back.

**Cost.** If the third address is one side's new home, choose its password after typing it, and remove and save anew its other fields. To choose that side's address first, and then change it, takes them all along. Keeping nothing at all would be simpler, but withholds the password of a login whose address was all that two devices had changed.

**Tests.** `TestChoosingNeitherSiteKeepsOnlyWhatBothHad`, `TestRemovingTwoSitesAddressesGivesAFurtherOneNothing` and `TestNoRebuildMixesSitesOfWhichNeitherWasChosen`. All three failed before.
