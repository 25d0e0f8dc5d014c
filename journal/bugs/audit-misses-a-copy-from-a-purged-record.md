# `audit` misses a password that was copied from a purged record

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** After a removal, a password that the removed device knew is saved in a second record, and the first is purged. `audit` does not list the second as exposed.

**Cause.** The purge [leaves nothing to know the text by](audit-forgets-what-a-removed-device-knew.md).

**Not fixed.** Marking equal values at the purge has not been tried.

**Test.** `TestAuditListsAPasswordCopiedFromAPurgedRecord` is expected to fail. It first passes with no purge.
