# Devices that take turns at a small quota do not agree, after many pairings

State: open

**Found by** the simulator, in 2 of 600 seeds of `--turns`. It was not tried on the real programs.

**How it shows.** Folders are paired again seven times or more, and mailboxes allow 48 kB. In seed 23000411 two devices still differ after twelve rounds of turns. In 23000402 they agree in turns, but one still lacks
part of a file 30 s after all are online, beside a link with 600 ms and 1% loss. No check of contents failed. Shrunk, each passes with the default quota.

**Cause.** Not traced. It may be [a branch over the quota](H1-a-branch-larger-than-the-quota-stalls.md), as [earlier seeds](remainders-from-long-sweeps.md) of this form were taken to be. No fix was tried.

**Test.** `lab/sim/known/many-pairings-over-a-small-quota.txt` is the first seed, and fails 2 seeds of 20. The second, shrunk, failed none of 20 other seeds, and has no test.
