# When thousands of devices return at once, some miss the deadlines

State: open

**Found by** the lab, in [fleet runs](../fleet-runs.md).

**How it shows.** `workloads/offline-week.json`, in which 20,004 devices return at once, had 24 violations: forks shown late or never, and heads that differ after 30 s. Version 1 had none there. On a slower machine one run of each gave 557 against version 1's 805,
so the regression is unconfirmed. Flooded devices also hung up with forgeries unread, and logged 14,376 of 19,904. Once, after all 12 devices of a vault were restored, one stored nothing for 29 s.
The return of 600,000 devices has not been shown to work.

**Cause.** Not traced. Part is the machine, whose processors are full. A busy processor may also look like a narrow link, so that a device closes paths that it needs.

**Tried.** Dials were [paced](../redials.md).

**Test.** None that CI can run: it takes a full machine for minutes, and depends on timing. `keystead-lab run workloads/offline-week.json` shows it.
