# A peer waits for edits that a restore has lost

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The phone hears of the laptop's edits, and does not get them. The laptop's folder is put back to before them. The two then reach one head, and the phone still says that it lacks edits.

**Cause.** A device [remembers every tip that a peer has stated](a-copy-hides-what-the-other-has-stated.md), since a copy of that peer may still have the edits.

**Not fixed.** The phone cannot tell a restore from a copy that is switched off.

**Test.** `TestAPeerStopsWaitingForEditsThatARestoreLost` is expected to fail. It first passes with no restore.
