# 20,000 devices that return at once on one machine are later than with 0.7.0

State: open

**Found by** `lab/workloads/offline-week.json` on an idle machine with 32 cores, which its devices and servers fill.

**How it shows.** The p99 of a return is 29 s, where 0.7.0 had 10 and no violation. 294 edits missed the 30 seconds, and two forks were not flagged in time. Every edit arrived.
In a worse run of an earlier commit, the checker also found forgeries of which no rejection was logged in time. In those that we read, the fork was flagged, 5 to 10 s late.

**Cause.** A return costs a tenth more, and when answers are late the hunt for an absent peer's deposit adds reads and dials. [The journal](../a-return-cost-twice-as-much.md) has what was tried, and the part that is fixed.

**Test.** None but that workload, which needs the whole machine.
