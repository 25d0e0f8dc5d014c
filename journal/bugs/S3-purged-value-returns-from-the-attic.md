# S3. A purged password came back as held when edits were taken back from the attic

State: fixed

**Found by** the simulator, `--tangles --seed 58`. The shrunk script failed 29 of 40 seeds, and none on 49c67af.

**How it showed.** A device hears only a removed one for weeks, and erases that device's late edits. It then hears of the removal, purges the record, and takes the edits back from its attic with the paper key. An old password of the purged record was then listed as held on other devices.

**Cause.** A purge names the changes that its author has, and reaches older held ones through those. The copies left out the changes in between, since those were dead.

**Fix.** [The edits are merged as they were signed](../given-up-edits.md), so the purge reaches them all. A snapshot that lacks edits also keeps each purge's clock, so that they bring back no history.

**Failed tries.** Copying nothing of a record with no live write left missed one that an edit beside the purge kept alive. Leaving out whatever was as old as a change that a remembered purge had named
cured seed 58, and its shrunk script still failed 18 of 20 seeds.

**Tests.** The scenarios `purged-value-stays-gone-beside-an-edit` and `purged-record-is-not-taken-back`, and `TestAGivenUpEditBringsNoPurgedHistory`.

**Cost.** 28 bytes for each record that is purged while the vault lacks edits.
