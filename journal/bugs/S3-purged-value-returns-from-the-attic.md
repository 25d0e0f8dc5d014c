# S3. A purged password comes back as held when edits are taken back from the attic

State: open

**Found by** the simulator, `--tangles --seed 58`. The shrunk script fails 29 of 40 seeds, and none on 49c67af.

**How it shows.** A device hears only a removed one for weeks, and erases that device's late edits. It then hears of the removal, purges the record, and takes the edits back from its attic with the paper key. An old password of the purged record is then listed as held on other devices. It is neither shown nor in the trash.

**Cause.** A purge names the changes that its author has. This one was in the attic then, so nothing ended its copy.

**Fixed in part.** Nothing is copied of a record that has no live write left, if one of the edits to be copied has a change there that the vault has had and ended. A record that only a late purge has hidden has no such change.

**Left.** If an edit beside the purge keeps the record alive, as in seed 58 itself, the old value still returns as held. I tried leaving out whatever is as old as a change that a remembered purge has named.
That cured seed 58, and its shrunk script still failed 18 of 20 seeds, so I took it out again.

**Test.** `lab/sim/known/purged-value-returns-beside-an-edit.txt` shows what is left. The scenario `purged-record-is-not-taken-back` shows the part that is fixed.
