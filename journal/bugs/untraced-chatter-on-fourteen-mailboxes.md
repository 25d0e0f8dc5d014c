# With fourteen mailboxes and faulty datagrams, a device can pass the idle budget

State: open

**Found by** seeds 9190315, 9190353 and 9190400 of `sim --rough --mailboxes 14`, which were then shrunk.

**How it shows.** A device sends from 63 to about 1,400 messages in an idle hour, where 60 are allowed. None of these is traced, so each may be a known bug or a fault of the model. None was tried on the real programs.

**Fixed in part.** Each call that a lease lost was taken for a reason to read the mailbox. Only a gap in the box's own count now is (`lost-call-costs-no-read`, which failed 20 seeds of 20). In the first script, what is left is a read at each change between lease and connection, on twelve boxes.

**Test.** `known/chatter-on-fourteen-mailboxes-1` to `-3`, expected to fail.
