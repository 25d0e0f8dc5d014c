# With fourteen mailboxes and faulty datagrams, a device can pass the idle budget

State: open

**Found by** seeds 9190315, 9190353 and 9190400 of `sim --rough --mailboxes 14`, which were then shrunk.

**How it shows.** A device sends from 63 to about 1,400 messages in an idle hour, where 60 are allowed. None was tried on the real programs.

**Fixed in part.** Each call that a lease lost was taken for a reason to read the mailbox. Only a gap in the box's own count now is (`lost-call-costs-no-read`, which failed 20 seeds of 20). In the first script, what is left is a read at each change between lease and connection, on twelve boxes.

The others were mostly [strangers' chatter](strangers-chatter-on-a-lossy-link.md). The first now fails 1 seed of 150, with 63 messages, and the third none of 60. Both are scenarios.
The second still fails 24 of 40.

**Cause of the rest,** in two traced seeds. Nothing loops; three bounded costs add up.

- Lost datagrams move a box to a connection and back, and each move is a read.
- Devices that count each other as out ask who is calling about once an hour, by up to ten paths. Each draws a greeting and a dismissal.
- The hourly [visit to the outer mailboxes](a-silent-week-slows-the-outer-mailboxes.md) reads twelve boxes.

**Tried.** Asking such a caller by one path first. The bursts stayed, and why was not traced. It was not kept.

**Test.** `known/chatter-on-fourteen-mailboxes-2`, expected to fail.
