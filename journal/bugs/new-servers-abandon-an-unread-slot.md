# New servers abandon a restored device's unread slot

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A whole disk is put back while its mailboxes are away. The owner sets other servers, and the peers confirm. The left edit is never read, though its mailboxes return.

**Cause.** An earlier list stayed in use only for peers that were still on it.

**Fix.** A device stores a digest of the mailboxes in which its slots count. When that changes, by a list, an edition or an offer, and the running process has not read enough of the earlier ones, it goes back to the week's sites until it has, for up to a week. What it finds there shows the restore, and the sweep does the rest.

| Other option | Why not, by reasoning |
|---|---|
| `servers set` refuses until the slots are read | New servers are what one does about dead ones, and the change may come from another device or an edition |
| `sync` fails until the earlier servers are read | Every device would need the owner's word after each such change |

**Test.** `new-servers-abandon-no-unread-slot` failed 5 seeds of 5 before.

**Cost.** After a change of servers, a device that had not read the earlier ones since it started may go on dialling them for a week.
