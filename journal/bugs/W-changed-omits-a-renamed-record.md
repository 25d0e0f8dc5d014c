# `Changed` did not name a record that had moved aside

State: fixed

**Found by** a model tester (earlier leads): `t23-changed-event-omits-renamed-trash`. 49c67af has it too.

**How it showed.** A record in the trash is shown as `PATH~ID`. When another record took that very name, the first became `PATH~ID~`, and the event did not say so. An app's list of the trash lost it.

**Cause.** A change noted only the records that claim the changed path. The one that moves aside claims `PATH`.

**Fix.** It also notes, before and after, the name of the record whose ID ends the changed path. That covers the way back too.

**Test.** `TestARecordThatMovesAsideIsNamedAsChanged`.

**Cost.** One look-up for each changed path while an app watches; not measured.
