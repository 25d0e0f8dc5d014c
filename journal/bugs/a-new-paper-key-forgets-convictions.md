# A new paper key forgets which mailboxes have lied

State: open

**Found by** a model tester, on the real programs.

**How it shows.** After `server-fault` and then `paper-key replace`, the devices use the convicted mailbox again, and say nothing. The proof goes with `moved-from`.

**Cause,** by a reading. `prepareMove` copies the server list, but no evidence.

**Fix.** None was tried. One idea: sign the same receipts into the new vault.

**Test.** `TestAConvictionOutlivesANewPaperKey`, expected to fail.
