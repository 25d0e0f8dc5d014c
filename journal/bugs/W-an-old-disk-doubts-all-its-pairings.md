# A disk that was put back from before the upgrade stayed restored

State: fixed

**Found by** a model tester (`sync` and the operator's tools): `restored-old-backup-never-refilled`. It came with [the doubt about late pairings](W-a-newcomer-from-before-the-alarm-refills.md), and was never released.

**How it showed.** A laptop had paired a tablet, now in a drawer, and then a phone. Its disk was put back from a copy made under 49c67af. It got every value from the phone and stayed `restored`, so its `sync` exited 7 and the phone's edits stayed local-only.

**Cause.** The store of an earlier release does not say how far its pairings are trusted. That was read as "none", so only the earliest peer could refill it.

**Fix.** A store that says nothing trusts the pairings that it has when it is opened. Every restore is followed by an opening, so later pairings are still doubted.

**Test.** `TestThePairingsInAStoreOfAnEarlierReleaseAreNotInDoubt` failed before. The tester's case, on folders of 49c67af's programs, passes.

**Cost.** A device that was paired under 49c67af, after a restore which had not been noticed, still counts as a refill.
