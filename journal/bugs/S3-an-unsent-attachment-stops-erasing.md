# An absent device's half-sent attachment stopped all erasing

State: fixed

**Found by** two model testers (purges; the operator's tools): `absent-phones-attachment-stops-all-erasing`, `half-sent-attachment-stops-all-erasing`.

**How it showed.** A phone attached a 20 MB scan, of which one deposit took 16, and went into a drawer. 45 days after an unrelated purge, the other two devices had erased nothing, and a newcomer was sent the password.

**Cause.** `WriteCheckpoint` waited while any edit's chunks could still be expected from its author, with no limit.

**Fix.** It waits ten minutes from the edit's arrival if a purge calls for the checkpoint, and a day otherwise. The checkpoint then names the chunks that are missing, as it does when their author has been removed, so devices go on asking,
and the author's edit stays local-only until they come.

**Not taken.** Leaving that edit out of the checkpoint, as for [a rubbish key](S3-a-rubbish-key-stops-erasing.md): all that the phone wrote after it would stay too, purged or not.

**Test.** `TestAnAbsentDevicesUnsentAttachmentPutsOffNoErasingAndIsNotLost`, seen to fail before.

**Cost.** As first written, the fix [lost such an attachment](L3-an-absent-devices-attachment-is-taken-for-lost.md) if it was held, removed or replaced.
