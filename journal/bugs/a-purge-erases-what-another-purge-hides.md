# A purge or discard erased what another device's had only hidden

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md).

**How it showed.** One device purged or discarded something in a record. A second saw that, and purged the record or discarded the rest of it. Then the first was removed by a device that had not heard of its step, so that was held. A value that should have been back was gone, or a purged one was in the history, or twins parted.

**Cause.** The second command ends all changes of the record, also those that the first hides, and rests on the first for what it leaves out.

**Fix.** Both wait while another device's purge or discard in that record is unconfirmed. A device's own needs no wait: a removal that holds the first holds the second. [Other ways were tried](../causes-of-rejected-scripts.md).

**Test.** `purge_waits.txt` and `discard_waits.txt` among the transcripts, and five lines of `TestMendedScripts`, which failed before.

**Cost.** While a third device is away, only the device that purged in a record can purge it again. One such record makes emptying the trash fail as a whole.
