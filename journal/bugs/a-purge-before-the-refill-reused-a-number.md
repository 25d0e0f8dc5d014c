# After damage, a purge before the refill reused a revision's number

State: fixed

**Found by** a model's reading, and then a test.

**How it showed.** Damage costs a device one of its own edits, which a peer has. The owner purges a record before the two have synced. The peer then raised `equivocation` about an honest device.

**Cause.** A save waits among the [stranded edits](../stranded-edits.md), under the next free number. The history must act on a purge at once, so that took the number of the lost edit.

**Fix.** Such a device refuses a purge until it has been refilled, or has no peer left.

**What is left.** A removal or a move must not wait, since a thief may be at work, and still reuses a number. The alarm is then true, and both branches are kept, as after any restore.

**Test.** `TestAPurgeWaitsForTheRefillAndReusesNoNumber`.
