# S3. A purged password comes back as held when edits are taken back from the attic

State: fixed

**Found by** the simulator, `--tangles --seed 58`. The shrunk script fails 29 of 40 seeds, and none on 49c67af.

**How it shows.** A device hears only a removed one for weeks, and erases that device's late edits. It then hears of the removal, purges the record, and takes the edits back from its attic with the paper key. An old password of the purged record is then listed as held on other devices. It is neither shown nor in the trash.

**Cause.** A purge names the changes that its author has. This one was in the attic then, so nothing ended its copy.

**Fix.** Nothing is copied of a record that has no live write left, if one of the edits to be copied has a change there that the vault has had and ended. A record that only a late purge has hidden has no such change.

**Test.** The scenario `purged-record-is-not-taken-back`, which was its test as a known bug.
