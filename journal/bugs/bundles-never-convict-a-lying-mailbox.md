# With no daemon, bundles do not convict a mailbox that hides edits

State: open

**Found by** a model tester, on the real programs.

**How it shows.** The only mailbox shows each device a frozen view. Bundles carry the edits both ways, and no `server-fault` is raised. Over a direct link or a relay it is.

**Cause,** by a reading. A bundle is meant to carry receipts, but `receipts` and `takeReceipt` go by the links in use, and a device that is offline has none.

**Fix.** None was tried. One idea: take and keep receipts by the stored boxes.

**Test.** `TestBundlesConvictAMailboxThatHidesEdits`, expected to fail.
