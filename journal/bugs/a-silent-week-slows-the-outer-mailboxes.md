# After a silent week, an edit through the outer mailboxes takes six hours

State: fixed

**Found by** a model's reading of [the visits](../reach.md), and then shown in the simulator.

**How it showed.** The first six mailboxes withhold, and nothing has crossed for a week. An edit then missed the two hours that the manual gives.

**Cause.** A peer that had been silent for a week was taken to be in a drawer, and worth a visit only every six hours. Withholding looks the same.

**Fix.** That pace is gone: visits are hourly.

**What failed.** With that alone, `chatter-on-fourteen-mailboxes-3` passed 60 messages an hour in 4 seeds of 10. Behind a NAT that forgets, each outer mailbox was read twice in a visit. A visit that only reads now ignores a gap in its lease.

**Test.** `outer-mailbox-after-a-silent-week`, which failed 4 seeds of 4.

**Cost.** Beside a device in a drawer, the first week's visits go on for good: 270 in ten days, where there were 40. A list of up to six mailboxes has none.
