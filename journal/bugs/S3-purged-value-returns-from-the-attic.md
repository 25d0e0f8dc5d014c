# S3. A purged password comes back as held when edits are taken back from the attic

State: open

**Found by** the simulator, `--tangles --seed 58`. The shrunk script fails 29 of 40 seeds, and none on 49c67af.

**How it shows.** A device hears only a removed one for weeks, and erases that device's late edits. It then hears of the removal, purges the record, and takes the edits back from its attic with the paper key. An old password of the purged record is then listed as held on other devices. It is neither shown nor in the trash.

**Cause.** Not confirmed. The value is a late one that a later late edit had replaced. A copy is written in the step of the refill, so the purge probably does not name it. It belongs with [S1](S1-after-erasing-too-early.md).

**Fix.** None was tried.

**Test.** `lab/sim/known/purged-value-returns-from-the-attic.txt`.
