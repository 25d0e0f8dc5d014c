# A purge by release 0.6.0 erased old values that it had never seen

State: fixed

**Found by** a model tester, as [the same fault of later purges](a-purge-erases-old-values-that-it-never-saw.md).

**How it showed.** A phone changed a password twice. A laptop on 0.6.0, which had neither change, purged the record. The second password survived, and the first was in no history.

**Cause.** Such a purge erases every dead write up to a clock, since its author may have forgotten some that it had seen.

**Fix.** The purge also names the changes that its author had, and whatever he had forgotten lies behind one of those. So an old value is spared if a live write has replaced it, and nothing that the purge names leads to it.

**Behind a gap.** At first the clock still decided where a named change had a parent that was absent, for fear that a purged password would return. A test showed the loss: after 20 edits 0.6.0's checkpoint has such a gap.
That exception is deleted. In 30 arrangements of lengths and checkpoints, no value that the purge had seen came back, since a checkpoint that has forgotten a change still covers its revision. If one did, its record is alive and can be purged again.

**Held values.** A reading said that the clock also decides for those. I could not make that show: a replaced held value that the purge had not seen is kept.
Dropping the purge's rule for held history altogether was tried, and brought back one that it had seen.

What 0.6.0 had erased before the upgrade is gone, but for the 30 days of `undo --paper`. A purge that a checkpoint has forgotten names nothing, so its clock still decides about an edit that was given up and comes later.

**Tests.** `TestAPurgeByAClockSparesAnOldValueThatItNeverSaw` and `TestAPurgeByAClockEndsOnlyWhatItSawBehindAGap` failed before. `TestAPurgeByAClockSparesAReplacedHeldValueThatItNeverSaw` never did. They write the purge by a stand-in, and not by that release's program.
