# The wait for an attachment that was lost before the upgrade never ended

State: fixed

Found by a model tester (the operator's tools).

**How it showed.** In a vault of format 1, a phone was lost before all of an attachment had left it. After the upgrade and `attachment rm`, both devices went on saying "to come", and `sync` exited 4.

**Cause.** A seal names every attachment of the old history, so it was never whole or acknowledged. The checkpoint that ends such a wait was called for only by incomplete edits.

**Fix.** A seal's attachments call for it too. Its pack and snapshots do [once no peer may have them](L3-a-seal-is-deposited-without-its-edits.md).

**Test.** `TestALostAttachmentOfASealCallsForACheckpoint`.

**Cost.** One checkpoint in such a vault.
