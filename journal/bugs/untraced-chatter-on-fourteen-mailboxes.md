# With fourteen mailboxes and faulty datagrams, a device can pass the idle budget

State: open

**Found by** seeds 9190315, 9190353 and 9190400 of `sim --rough --mailboxes 14`, which were then shrunk.

**How it shows.** A device sends from 63 to about 1,400 messages in an idle hour, where 60 are allowed. None of these is traced, so each may be a known bug or a fault of the model. None was tried on the real programs.

**Fix.** None was tried.

**Test.** `known/chatter-on-fourteen-mailboxes-1` to `-3`, expected to fail.
