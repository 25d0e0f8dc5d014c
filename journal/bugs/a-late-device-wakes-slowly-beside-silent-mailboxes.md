# A late device woke slowly beside silent mailboxes

State: fixed

**Found by** traces of the slowest wakes in `fleet-silent-servers-hard`. On a busy host its p99 was 8.0 s and its worst 13.8. On a quiet one they were 1.05 and 10.0.

| How it showed | Cause | Fix |
|---|---|---|
| A woken device kept to three silent or lying mailboxes for 8 to 11 s | One late timer turned the hedge off for 10 s, and late timers beside a silent mailbox count as a crowd | A late device that has woken to no peer goes on standby after 3 s. If all its mailboxes have answered, it does so after 20 s |
| Exactly 10 s, where four of the first six mailboxes were silent and two lied | A visit to the outer mailboxes waited for the round to end, unless all six were silent | A visit that is due begins a second after standby, if fewer than three have answered |

Neither applies after an outage, when the hunt has that job. Neither opens a path that a prompt device would not, but a crowd of wakes now opens them at 3 s, and not when it has gone.

**Tests.** The scenarios `a-lagging-device-wakes-beside-silent-mailboxes` and `a-wake-beside-silent-and-stale-mailboxes` each failed 20 seeds of 20 before, and `a-lagging-device-wakes-beside-stale-mailboxes` one. Now none fails.

**What is left.** The workload's worst, 13.8 s, is the length of a wake. In the one such vault that we traced, three of the first six mailboxes were silent, and three answered and lied.
Each device took those three answers for enough, so the author left nothing in the outer mailboxes. That is [an open bug](an-edit-is-late-through-the-outer-mailboxes.md), which these fixes do not touch.
