# 20,000 devices that return at once on one machine were later than with 0.7.0

State: fixed

**Found by** `lab/workloads/offline-week.json` on a machine with 32 cores, which its devices and servers fill.

**How it showed.** The p99 of a return was 29 to 47 s, with 296 to 4,402 violations, where 0.7.0 had 10 s and none. On a busy host, up to 35,860 deliveries were still undone at the end. Some forks were flagged 5 to 10 s late.

**Cause.** Each device returned in the middle of a probe of the outer mailboxes, whose handshakes went ahead of the relays. And timeouts counted the time that an answer lay in the device's own queue. We first [blamed the hunt](../a-return-cost-twice-as-much.md), which was wrong.

**Fix.** A probe ends once it has failed everywhere, and [a wait is counted in turns on the processor](../starved-devices.md). Three runs then had no violation, and a p99 of 8.7 to 9.6 s. That entry has the options and the costs.

**Tests.** The scenario `a-short-outage-ends-with-no-outer-dials`, which 0.8.0 fails, and the tests of `host/stall`. Only the workload shows the whole.
