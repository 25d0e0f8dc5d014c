# On a slow link a password waits behind many small attachments

State: open

**Found by** a model tester (load): `password-behind-small-attachments`.

**How it shows.** A script attaches 200 files of 5 kB, and then a password is changed. A phone at 256 kbit/s had it after 45 s in one run, and 78 s in another. With files of 20 kB it comes in time.

**Cause.** A chunk of up to 16 KiB goes inside its edit's envelope, and that is pushed to all peers on two relays while any one of them acknowledges. Nothing paces it to the slow peer, so the password's parents lie in the relays' queues.

**Tried.** Nothing yet.

**Test.** `TestAPasswordOvertakesManySmallAttachments`.
