# On a slow link a password waits behind many small attachments

State: fixed

**Found by** a model tester (load): `password-behind-small-attachments`.

**How it shows.** A script attaches 200 files of 5 kB, and then a password is changed. A phone at 256 kbit/s had it after 45 s in one run, and 78 s in another. With files of 20 kB it comes in time.

**Cause.** A chunk of up to 16 KiB goes inside its edit's envelope, and that is pushed to all peers on two relays while any one of them acknowledges. Nothing paces it to the slow peer, so the password's parents lie in the relays' queues.

**Fix.** Revisions are pushed only while no peer that has spoken in the last 15 s has over 32 KiB of them unacknowledged, small chunks included. Otherwise only the statement goes,
four times a second at most, and each peer pulls at its own pace, revisions before chunks. That was already the rule when no peer at all kept up.

**Not taken.** Leaving out only the chunks. Enough revisions would fill the queue by themselves.

**Test.** The scenario `password-overtakes-small-attachments`, which failed 6 seeds of 6 before. In the tester's case the password took 81 s before, and 2 s after.

**Cost.** During such a burst, quick peers get an edit a round trip and up to 250 ms later. Not measured.
