# `sync` took the word of a mailbox that had gone back, or was convicted

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The only mailbox returned with an old disk. `sync` filed `server-reset`, printed "in step" and exited 0 with an old password. So it did on the word of a convicted mailbox, when no other was left.

**Cause.** Any slot of a peer's counted, and the receipt that had shown more was overwritten.

**Fix.** The device stores the counters that the mailbox fell short of (`boxes.Setback`). The mailbox is unread for a peer until that peer's slot is past them, or the peer has answered since. A slot that did not change is no proof: its later deposit may be what was lost. A peer that cannot see the loss rewrites its slot at its first `sync` after any restart of the mailbox. A convicted mailbox is used, and never counts.

**Test.** The transcript `mailbox_restored`, `TestAConvictedMailboxSpeaksForNobody`.

**Cost.** Two new stored keys. After such a loss in too many mailboxes, `sync` exits 7 until each device has synced or is stale.
