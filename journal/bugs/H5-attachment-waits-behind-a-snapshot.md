# A small attachment waits for a snapshot that no record needs

State: fixed

**Found by** a model tester (load and distance), on the real programs.

**How it shows.** After one purge in a vault of 3,000 records, 20 kB took 48 s at 128 kbit/s, with equal heads.

**Cause.** Every snapshot was asked for ahead of all attachments, and an offer was fetched to its end. An author likewise sent a new snapshot to every mailbox before any attachment.

**Fix.** A snapshot of history that the device holds is asked for last, and its transfer pauses while any source may give something else that is missing. It is deposited behind the attachments. See [measuring the link](../measuring-the-link.md).

**Test.** Scenarios `attachment-passes-snapshot`, `attachment-passes-snapshot-in-a-mailbox` and `attachment-goes-up-before-snapshot`. Each failed 6 seeds of 6 before.
