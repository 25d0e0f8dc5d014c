# W4. A device takes its own deposit for a copy's

State: fixed

**Found by** a model tester (the servers), in `late-check-in-raises-restored` and `relisted-mailbox-raises-restored`.

**How it showed.** `restored`, with nothing restored: after one late packet, or after a publisher renamed a mailbox's operator. A lying mailbox could do the first at will.

**Cause.** What a device had sent to a box was remembered by the connection. A second connection signed another head under the same counter, and then found a head that it did not know.

**Fix.** The last 16 deposits are remembered for each box, for the life of the process; a new process leases higher counters. A new head takes a counter above them, and a head among them is the device's own.
Where two lists give two ways to one box, only one writes, since each check-in would drop the other's parts.

I did not merge the two routes. If the new line's address is wrong, the old one is the only way to tell the other devices.

**Test.** `TestADeviceKnowsItsOwnLateDeposit`, in both orders. The rule of one writer has no test of its own.

**Cost.** None measured.
