# A notice that a mailbox drops is not made up until the next round

State: open

**Found by** a reading of [an earlier fix](H5-devices-stop-asking.md).

**How it shows.** A mailbox drops its notice of a deposit, on a connection that stays open, and the author goes offline. The reader can wait six hours. A lease would show the gap.

**Fix.** None was built. By an estimate, reading three mailboxes every 26 s would pass the idle budget.

**Test.** `known/dropped-notice`, expected to fail.
