# `list probe --retire` could retire every mailbox

State: fixed

**Found by** a model tester.

**How it showed.** The mailboxes were briefly down when a timer probed and signed. Devices that took turns then never synced.

**Cause.** The guard against retiring most servers counted both roles together, and devices used no retiring server.

**Fix.** Each role is guarded by itself, and `probe` names retiring servers that answer. Devices use retiring mailboxes while an edition has no other, which also covers `list retire`.

**Test.** `TestProbeNeverRetiresMostOfOneRole`, `TestRetiringMailboxesAreUsedWhileThereIsNoOther`.

**Cost.** To have no mailbox, a publisher must `remove` the last.
