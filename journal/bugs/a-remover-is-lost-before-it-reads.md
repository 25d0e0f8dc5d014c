# If a remover is lost before it reads, nobody reads the removed device's slots

State: open

**How it showed.** B leaves an edit and is lost. A removes it while no mailbox answers, and C learns that from A. Then A is lost too. C never reads B's slot: `get` exits 0 with the old value, and nothing is held. A model tester saw it on the real programs.

**Cause.** Only the device that signs a removal [reads the slots](a-lost-devices-left-edit-is-never-read.md). One that learns of it stops reading them, and cannot tell whether the remover has.

**Test.** `lab/sim/known/a-remover-is-lost-before-it-reads.txt` is expected to fail.
