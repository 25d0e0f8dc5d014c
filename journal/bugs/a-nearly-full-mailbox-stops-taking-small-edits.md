# A nearly full mailbox stopped taking small edits

State: fixed

**Found by** a model tester, on the real programs of 0.8.0.

**How it showed.** Two devices used one server, whose disk of 128 MiB had 14 MiB free. One was off. The other saved one login of 1,000 bytes and synced, up to 60 times. On 0.8.0 none was left after the 36th, and after [a later fix](a-mailbox-short-of-room-loses-a-left-edit.md) none after the 8th.
The manual promises edits of up to 4 KiB, and 128 KiB of them for each vault.

**Cause.** A growing log regroups its pages into larger ones. Such a mailbox turns away all parts of a check-in that has one over 4 KiB, and every upload by ranges. Confirmed pages also stayed in the way of new ones, unless the whole check-in was refused.

**Fix** (`exchange/tight.go`). Once a mailbox has turned a part away, a connection takes it for short of room for an hour. It regroups nothing: it finds the pieces of each page that the mailbox has, by their sizes and names, and sends each further revision by itself, in check-ins. Confirmed attachments go first, and confirmed pages if a small page still finds no room. Each of those two steps is tried at once, with no pause.

| Not chosen | Why, by reasoning |
|---|---|
| Plan all pages at 4 KiB | A backlog that the mailbox already has in large pages would go again, and not fit |
| The mailbox takes the small parts of a mixed check-in | It needs every server upgraded, and the regrouped page would still be missing |

**What failed on the way.** At first only a refused check-in led to the second try. From the 17th edit the regrouped page went by ranges, so `sync` ended in the pause. And 40 edits at once were left only after pauses, since uploads were tried beside the check-ins.

**Cost.** Each `sync` in a new process spends one round trip, and up to 16 KiB, on learning that the mailbox is short of room.

**Tests.** `TestANearlyFullMailboxTakesEverySmallEdit` and `TestConfirmedPartsMakeWayInAFullMailbox`. In the tester's script all 60 edits are left.
