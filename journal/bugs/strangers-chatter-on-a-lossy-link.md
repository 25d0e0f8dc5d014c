# Devices that count each other as strangers pass the idle budget on a lossy link

State: fixed

**Found by** seeds 1000 and 1034 of `sim --rough --mailboxes 6`. It costs only messages, and needs datagrams.

**Cause.** Each change between a lease and a connection counts as a gap, and a gap drew a call. A device that does not know the caller asks who it is.
The answer is too large for a lease, so it needs a dial, and the hang-up after it was the next gap. Only the doubling of the time before a hang-up slowed that.

**What is fixed.** Twenty minutes after the last change, a gap draws no call if it is the device's own hang-up, or if the routine calls go by that path anyway. Each of the two seeds needed one of those rules.
`hang-ups-lead-to-no-dials` passed 60 messages an hour in 7 seeds of 30, with up to 124, and now does in 2, with up to 68.

A device that is out no longer calls or greets after a gap either. Over 80 seeds the failures went from 5, with up to 101 messages, to 4.

Those rules held only on a lease, so each dial still drew a call. A device that is out now makes none then, and nobody calls for a gap on a mailbox on standby.

**Test.** The scenario `strangers-chatter-on-standby`. None of 150 seeds fails.
