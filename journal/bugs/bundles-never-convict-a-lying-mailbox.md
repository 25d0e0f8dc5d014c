# With no daemon, bundles do not convict a mailbox that hides edits

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The only mailbox showed each device a frozen view. Bundles carried the edits both ways, and no `server-fault` was raised.

**Cause.** Receipts were put in a bundle, and taken from it, by the links in use. A device that is offline has none.

**Fix.** For a bundle both go by the server list.

**Test.** `TestBundlesConvictAMailboxThatHidesEdits`.

**Cost.** Up to six receipts in a bundle.
