# `attachment rm` ended the doubt about a lost file only on the device that ran it

State: fixed

**Found by** a model's reading, and then a test.

**How it showed.** An attachment's only device is gone. The owner removes it on the laptop. `backup` on the phone went on exiting 7, with advice to remove an attachment that was no longer there.

**Cause.** The history still names the chunks, and only the laptop's state said that they were given up.

**Fix** (`content/stock/givenup.go`). The edit's header lists the chunks that its author lacked, and each device that stores it gives those up, locked too. It does not for a device that is out, or for chunks that an edit names which the removal had not seen.

**Not chosen.** Giving up whatever only old values name. A locked device cannot tell, and a backup would silently lack a file that was merely replaced.

**Test.** `TestRemovingALostAttachmentEndsItsDoubtEverywhere`, which was expected to fail.

**Cost.** Up to 400 hashes in such an edit, and one pass over the log.
