# Accepting a salvaged value can move one that it never replaced into the history

State: open

**Found by** a reading, while [late history](../late-history.md) was being fixed.

**How it shows.** A removed device replaces a password more than ten times, purges a concurrent one, and erases that history. The owner accepts or replaces its last value. The concurrent password
goes into the history, where it should be a conflict. It is not erased.

**Cause.** Only the removed device's snapshot is left. One in which its value replaced the other, and one in which it purged the other, can have the same changes, so no rule is right for both.

**What was considered.** The other guess, that nothing beyond the break was replaced, makes the common case wrong: every field that such a device changed often would conflict with a password
that it had replaced, and purging the salvaged value would leave that old password current.

The [deduction that mended hand-overs](W1-false-conflict-after-a-hand-over.md) does not help here. It rests on a purge taking the whole record, and this one, which no command writes, takes one value.
A thief who can write that can as well write a snapshot in which his value plainly replaces the other. No change was tried.

**Test.** `TestAcceptedSalvageSparesAValueThatItNeverReplaced`, expected to fail.
