# Following again left an attachment behind

State: fixed

**Found by** a model that read the code, and then killed the real command. It repeated, and passed without the kill.

**How it showed.** Only the follower had a file of 3 MB. On a link of 2 Mbit/s, `join --follow` was killed once the inviting device listed that as held. The owner removed the name and paired again, as the guide says.
The command said that it had "brought no value that it lacked". The attachment could be accepted and never read, and `sync` then exited 7. Its only copy was in `moved-from`, which `passphrase change` deletes.

**Cause.** Edits travel ahead of attachments, so the new vault had the first try's ticket without its chunks. Those went with the abandoned store.

**Fix.** A ticket does not count for an attachment that the new vault still refers to and lacks. That is brought again, as held. A purged or discarded one is referred to by nothing, and stays out.

**Test.** `TestFollowingAgainBringsAnAttachmentThatTheFirstTryOnlyNamed`, which failed before.
