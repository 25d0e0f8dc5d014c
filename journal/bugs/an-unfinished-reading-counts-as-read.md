# A lost device's slot counted as read past a bound, or after a week

State: fixed

**Found by** models, by reading.

**How it showed.** A remover stopped at 4,096 revisions or 32 MiB, and said nothing. One that reached no mailbox for a week forgot the slots, and no read ever warned.

**Cause.** The reading was a note to the device itself, which expired. Nothing that it had failed to get was a doubt.

**Fix.** An unfinished sweep is the doubt `unswept`, and time does not end it. A bound that is reached is the doubt `sealed`. A peer that has finished ends either, and so does `forks ack` with the reason.
In [the sweep](../every-device-sweeps.md) each writer has a share of its own, so that a thief's flood hides no honest edit.

**Tests.** The scenarios `a-sweep-that-expires-is-a-doubt` and `a-peer-vouches-for-a-sweep` fail without the fix. `TestWhatIsTakenFromARemovedDevicesSlotIsBounded` wants the shares and the doubt.

**Cost.** After `recover` or a removal, reads warn and `export` exits 7 until a `sync` has reached the mailboxes. What lies past a bound is still not taken.
