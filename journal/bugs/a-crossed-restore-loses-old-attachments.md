# A restore that crosses an emptied trash loses its old attachments

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it showed.** One device takes a record out of the trash while another purges it. Once the held values are accepted, the history lacks the earlier version of an attachment.

**Cause.** The [reserves of a restore](L8-emptied-trash-wipes-a-restored-record.md) leave out old attachments.

**Fix.** A restore also writes a reserve of each version of an attachment that the device stores. Release 0.6.0 does not list those.

**Wrong at first.** They had a tag of their own. A model tester found that 0.6.0's `purge --history` then wrote them again.

**Cost.** One more change for each version. No chunk is copied.

**Tests.** `TestARestoreThatCrossesAnEmptiedTrashKeepsOldAttachments`.
