# `sync` passed over an edit that a peer had left before it was restored

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A device left an edit in the mailboxes, was put back, and met its peer by relay. The peer then read every mailbox and exited 0 without the edit.

**Cause.** A device fetched only what a peer's latest statement named, and the restored one had disowned its earlier statements.

**Fix.** A slot from before a peer's leap is always shown, and [read by its own statement](../reading-abandoned-deposits.md). Until then that mailbox does not count as read.

**Test.** The scenario `peer-reads-what-a-restored-device-had-left` failed 10 seeds of 10.

**Cost.** One head for each connection, until the peer writes that slot again.
