# A restore that crosses an emptied trash loses its old attachments

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** One device takes a record out of the trash while another purges it. Once the held values are accepted, the history lacks the earlier version of an attachment.

**Cause.** The [reserves of a restore](L8-emptied-trash-wipes-a-restored-record.md) leave out old attachments.

**Not fixed.** Reserving those too has not been tried.

**Test.** `TestARestoreThatCrossesAnEmptiedTrashKeepsOldAttachments` is expected to fail. It first passes with no purge.
