# An honest server can be blamed

State: open

**Found by** readings ([one](../reading-version-2.md), [another](../damaged-mailboxes.md)) and an [outside check](../promises.md).

**How it shows.** A mailbox is convicted if a snapshot of its memory is resumed, or if two copies run with one key. One bad bit in its store can give every vault `server-reset`. When several sources share a transfer, bad bytes can be logged against an honest one.

**Cause.** In the first two the mailbox has truly signed two histories, or lost one, and no device can tell an accident from a lie. In the third, one source finishes a transfer that another began.

**Tried.** Nothing yet.

**Test.** None. For the first two no other behaviour is known to be right. The third touches only a line of the log, and has not been reproduced.
