# Three or more restores can pass for a copy

State: limit

**Found by** a model tester, in one of eight random runs of restores. The simulator shows a way that is left.

**How it shows.** An image is made of a disk that was itself restored, and is put back twice. The device says that a copy is in use. Its word then makes no new edit synced, until `forks ack`.

**Cause.** It meets a leap past its own, [which is the sign of a copy](../a-stored-standing-for-copies.md). Had the image been started on a second machine and not put back, it would meet the same bytes.

**This is a limit.** To pass over those bytes would call an edit synced that only one of two running copies has. So it takes the safe side, and the alarm names the command that ends it with no new keys. Filing it so fixes nothing.

**Test.** The scenario `restores-alone-pass-for-a-copy` holds that the warning is raised, that one acknowledgement ends it, and that no edit is lost.

**Second reading.** A model that wrote none of this finds that it is a limit. An image that is started again has the same bytes on whichever machine. The warning is the safe side, and loses nothing.
