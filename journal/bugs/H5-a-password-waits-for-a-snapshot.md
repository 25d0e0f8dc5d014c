# A password waited behind the upload of a large snapshot

State: fixed

**Found by** tracing a model tester's lead: once, on full processors, a daemon that stopped 10 s after a large checkpoint had not deposited the password saved before it.

**What I could show.** In the simulator, at 256 kbit/s, the password reached the first mailbox in 20 seeds of 20, also with 200 ms for each message. So the lead itself did not repeat.
But it often reached no other mailbox for as long as the snapshot took. With one mailbox of three then down, the reader lacked it in 10 seeds of 20.

| Cause | Fix | Seeds that still failed |
|---|---|---|
| Edits rode with a check-in only if they and the snapshot together were under 16 KiB. Otherwise they went to one mailbox after another | Edits ride along by themselves | 4 of 20 |
| A check-in waits for a jammed link, and the upload kept it jammed | The upload pauses for a check-in that has this device's news | 0 of 40 |

**Test.** The scenario `password-goes-ahead-of-a-snapshot`.

**Not a loss.** The password stays on its author's disk, shown as local-only, and goes at the next start. A daemon that is stopped writes only to mailboxes that are open.
