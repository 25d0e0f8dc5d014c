# A new server list ends the reading of old keys' slots

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A device leaves an edit in the mailboxes and is put back. While they are unreachable it syncs by relay and renews, and the owner sets a list without them. They come back with the edit, which is neither applied nor held.

**Cause.** From reading the code: `routes.addAbandoned` looks for [those slots](../reading-abandoned-deposits.md) only on the present list.

**Not built.** Keeping the list that was in force with the note of the old keys. No fix has been tried.

**Test.** `lab/sim/known/new-servers-end-the-reading-of-old-keys-slots.txt`.
