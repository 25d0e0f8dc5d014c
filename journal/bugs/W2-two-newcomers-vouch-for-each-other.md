# Two newcomers of a restored sponsor vouched for each other

State: fixed

**Found by** a model tester (`sync` and the operator's tools): `two-newcomers-of-a-restored-sponsor`. 49c67af has it too.

**How it showed.** A laptop knew that it was restored, and the tablet with the newer password was off. The laptop paired a phone and a desktop. Once those two had met, `sync` exited 0 on both, with the old password.

**Cause.** [A newcomer is behind](W-newcomer-refills-a-restored-sponsor.md) until a peer other than its sponsor has answered. Another newcomer counted as one.

**Fix.** Only the earliest of the other peers counts, by the date of its admission. A restored sponsor has at least one peer from before, or it would not be waiting.

**The first fix was too narrow.** A model tester of it got the same wrong answer in two more ways: a newcomer saved any record, or was paired by another newcomer. I had written the first down as left, and not seen the second.
The rule now has no exception for what a device holds, and looks at every device from which it descends.

**Not taken.** Counting no peer. Every device that the laptop had ever paired would then fail its `sync` between a restore and the laptop's next turn.
A mark in a newcomer's statement would be exact, and changes a signed form.

**A slow clock** on the sponsor made its first newcomer the earliest. Admissions now rank in the order in which they were stored. `TestARestoredSponsorsSlowClockMakesNoNewcomerTheEarliestPeer` failed before.

**Tests.** `TestTwoNewcomersOfARestoredSponsorDoNotVouchForEachOther`, `TestANewcomersOwnEditDoesNotMakeUpForItsRestoredSponsor` and `TestANewcomersNewcomerIsBehindARestoredSponsorToo` each failed before.

**Cost.** If the earliest peer has never answered a device, that device's `sync` exits 7 until its restored sponsor has been refilled and has said so, or is removed. That holds even for the device that refills it.
