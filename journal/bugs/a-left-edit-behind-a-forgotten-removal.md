# A renewal loses a left edit that follows a change of members which no other device has

State: open

**Found by** a model, reading its [own fix](renew-after-a-restore-loses-a-left-edit.md). It was shown in the simulator only.

**How it shows.** A device removes another and then edits, and both reach only the mailboxes. Its disk is put back, and it renews before any device has read them. The edit is neither applied nor held.

**Cause.** An edit is stored only after its parents, and the folder takes no change of members from its removed keys. A thief who has those could sign one that removes the new keys.

**Not built.** Holding the values outside the history, as a folder that is paired again does.

**Test.** `lab/sim/known/a-left-edit-behind-a-forgotten-removal.txt`.
