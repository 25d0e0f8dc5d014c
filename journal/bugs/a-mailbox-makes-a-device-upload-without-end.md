# One mailbox could make a device upload without end

State: fixed

**Found by** a model tester, with a real mailbox behind a filter.

**How it showed.** One of a vault's three mailboxes confirmed each upload, and then left the part out of the unsigned list in its next answer. While a peer was away, a laptop sent the same 0.3 MB backlog at the link's full speed: 50 MB in 20 s. If the mailbox also marked its answers as being to a read, one password was enough for 2 MB a second.

**Cause.** A device believed each list, and paused only for a part that had ridden in the last check-in. It took the mailbox's own word on whether an answer was to a check-in. All that it knew of the mailbox's parts, and the pause, ended with the connection.

**The check first.** `TestNoMailboxMakesADeviceUploadWithoutBound` counts the bytes that a mailbox is sent in eight minutes, under six lies in unsigned fields and three seeded mixes of them, with a password and with a backlog. Before the fix 11 of its 18 cases failed. It showed two lies that the tester had not tried: forgetting only when read, and hanging up.

**Fix.** One rule takes the place of `Dropped`. The exchange remembers what each box has taken, across connections, and counts each byte that is then missing (`exchange/taken.go`). The first loss is made up at once. Each further one doubles a pause on the link, until repeats cost 50 bytes a second (`upload/losses.go`). A check-in is known by what was sent.

| Option | Verdict |
|---|---|
| The usual pause, at each loss | Not enough. It stops growing at 26 s, which for a backlog of 15 MB is still the whole link. A new connection ends it |
| Count every repeated byte, confirmed or not | No. An honest link that keeps breaking would earn long pauses, and miss the 30 s |
| Excuse a loss under a new incarnation | No. A mailbox chooses its own incarnation |
| **Count what was confirmed and then lost, and let the pause grow with its size** | Taken |

**Cost.** A mailbox that has lost a large backlog many times over, and then mends, waits up to as long again for it, unless the owner saves, syncs or stops the device. The other mailboxes are not held up.
At first only a `sync` ended the pause. A model tester wiped an honest mailbox seven times, and a new password was then not left there in 40 s, nor at a clean stop. An edit now cuts the pause to 13 s, so a liar can draw one more upload for each.

**What stays.** A mailbox that says that it is full is offered up to 64 kB every 26 s while an edit is local-only, as an honest full one is.
