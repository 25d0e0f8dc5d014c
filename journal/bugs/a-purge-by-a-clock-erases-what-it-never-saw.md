# A purge by release 0.6.0 erased old values that it had never seen

State: open

It is fixed where names prove what the purge had not seen. What stays, below, was found by a reading, and has no test yet.

**Found by** a model tester, as [the same fault of later purges](a-purge-erases-old-values-that-it-never-saw.md).

**How it showed.** A phone changed a password twice. A laptop on 0.6.0, which had neither change, purged the record. The second password survived, and the first was in no history.

**Cause.** Such a purge erases every dead write up to a clock, since its author may have forgotten some that it had seen.

**Fix.** The purge also names the changes that its author had, and whatever he had forgotten lies behind one of those. So an old value is spared if a live write has replaced it, and nothing that the purge names leads to it.

**What stays.** Where a named change has a parent that is absent, any value with a lower clock could lie behind that. The clock still decides there, or a purged password would return. It also does for held values, which those releases did not all name.
What 0.6.0 had erased before the upgrade is gone, but for the 30 days of `undo --paper`.

**Test.** `TestAPurgeByAClockSparesAnOldValueThatItNeverSaw`, which failed before. It writes the purge by a stand-in, and not by that release's program.
