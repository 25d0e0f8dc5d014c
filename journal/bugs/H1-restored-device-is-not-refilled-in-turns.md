# A restored device that only took turns was refilled late, or not for a week

State: fixed

**Found by** the simulator (`--turns`, seed 265), my scenario for that, and a model tester's load of one-shot syncs (seeds 5 and 15). There were three causes.

| How it showed | Cause | Fix |
|---|---|---|
| With a backlog over the quota, every deposit held the same edits, which the device already had | A device that goes back may be a clone, so peers also deposit what that would lack, for a week. Those older parts came first | They come after what the latest statement lacks. Real clones speak in turn, so each is served |
| The device knew that it was behind, and its peer never deposited | The peer had heard a later statement live and was killed. Its slot echoed an old one, so the device saw no sign of the restore, and its deposit's counter was passed over | A `sync` rewrites the slot if an absent peer's news came by another way since it was written |
| Edits came in one turn and their attachments in the next | Only an edit's author deposits its chunks unasked | Any peer does for a restored device |

**Wrong guess.** For the second I first went by the route of the peer's last statement. A live letter through a mailbox has that route too, and 9 of 60 seeds still failed. The slot's counter tells.

**What followed.** With the clock set back, the news stayed later than every write, and `sync` wrote without end (6 of 1,000 seeds). News from the future no longer counts: `slot-is-echoed-once-with-a-slow-clock`.

**Tests.** `restored-peer-is-served-before-its-copy`, which failed in 3 of 3 seeds before the first fix and shows the second in seed 2, and `restored-peer-gets-attachments-unasked`.

**Cost.** One check-in at the first `sync` after a live exchange. Several peers may deposit the same attachments for a restored device, and some that it has. Not measured.
