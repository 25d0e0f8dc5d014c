# `audit` misses a password that was copied from a purged record

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it showed.** After a removal, a password that the removed device knew is saved in a second record, and the first is purged. `audit` does not list the second as exposed.

**Cause.** The purge [leaves nothing to know the text by](audit-forgets-what-a-removed-device-knew.md).

**Fix.** The purge notes the dates of the later saves of each secret that a removed device knew from that record, as a move does.

**Left.** A password that is saved again after the purge, or unseen by it, cannot be known without keeping a hash of it.

**Cost.** After a removal, a purge reads all records once for each removed device. Another password that was saved in the same edit as the copy is listed too.

**Tests.** `TestAuditListsAPasswordCopiedFromAPurgedRecord`.
