# A mailbox that ran short of room lost an edit that had been called left

State: fixed

**Found by** two model testers, on the real programs.

**How it showed.** A password was called left. Its mailboxes then became nearly full, and the author saved eight notes and synced. That deleted the password from all three, and it was lost with its author. Likewise, after an operator lowered `--quota` from 16 to 2 MiB, a bare `sync` dropped 31 of 61 left records.

**Cause.** Both took the mailbox's room for certain. A growing log regroups pages, and a successor that rode in the check-in counted as arrived. But a mailbox drops the old parts first, and may then turn the new away. And a plan was cut to the quota, whatever the slot already held.

**The check first.** `TestALeftEditOutlastsItsMailboxesRoom` leaves random edits, takes room away, and lets the author save and sync. Before the fix 13 of its 32 stories lost an edit. Its first form missed the full disk, since its notes were too large to ride in a check-in. After the fix 600 stories pass.

**Fix** (`exchange/superseded.go`). A part is kept until the mailbox says that it holds the successor. A slot that exceeds the quota stands still until its readers have come, or its week has ended.

| Option | Verdict |
|---|---|
| The mailbox refuses a check-in that would drop one part and turn another away | No. It needs every server upgraded, and the device would still need the cautious rule for its next try |
| **The device keeps the old part for one more check-in** | Taken |

**Cost.** Over 40 saves for an absent peer, each with a `sync` of two mailboxes, a turn takes 10.5 kB in place of 9.8, and 6.4 requests in place of 6. The reader's bytes are the same. No row of `TestCosts` changes.

**What stays,** by reading. If a slot is so near its quota that both parts do not fit, they are still swapped in one step. A disk that is full at that moment can turn the new one away.
