# A folder and its copy that take turns by mailbox never settle

State: open

**Found by** a model tester, on the real programs. `22f47cc` does the same.

**How it shows.** A folder, its copy and a peer each run `sync` in turn. All three get every edit, and raise their alarms. Through 14 rounds the two copies then exit 0 and 7 by turns, and the peer can keep calling edits local-only.
If the copy's edits are several quotas large, `sync` can also exit 0 on the others while some are still to come. `aced9cc9` does that too. Nothing was lost.

**Cause.** Not traced. The copies share one slot, so each overwrites the other's deposit, and finds itself outrun at its next turn.

**What to do.** Run `keystead renew --keep-old` on the copy, as the alarm says.

**Test.** `lab/sim/known/copies-in-turns-leave-a-peer-local-only.txt`. The early exit 0 has none.
