# When thousands wake at once, a fork may not be flagged in time

State: open

**Found by** `lab/workloads/stale-mailbox.json` at full size, in one of [two runs](../full-size-runs.md). It is what is left of [the crowd's missed deadlines](H8-crowds-miss-the-deadlines.md).

**How it shows.** At the end some 6,000 devices wake together, and fill 32 cores. Two had not flagged `diverged` when the lab looked after an exchange. Every edit was delivered.

**Cause.** Not traced. An earlier one of this kind was late and not missing: the lab read it after 5.5 s, with 5 allowed. We do not know that of these two.

**Test.** None smaller than that workload, so none is expected to fail.
