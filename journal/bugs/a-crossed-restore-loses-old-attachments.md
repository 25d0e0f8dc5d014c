# A restore that crosses an emptied trash loses its old attachments

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it showed.** One device takes a record out of the trash while another purges it. Once the held values are accepted, the history lacks the earlier version of an attachment.

**Cause.** The [reserves of a restore](L8-emptied-trash-wipes-a-restored-record.md) leave out old attachments.

**Fix.** A restore also writes a reserve of each version of an attachment that the device stores, under the new key `G`. Release 0.6.0 keeps those, and does not list them.

**Cost.** One more change for each version. No chunk is copied.

**Tests.** `TestARestoreThatCrossesAnEmptiedTrashKeepsOldAttachments`.
