# Accepting a salvaged value can move one that it never replaced into the history

State: fixed

**Found by** a reading, while [late history](../late-history.md) was being fixed.

**How it shows.** A removed device replaces a password more than ten times, purges a concurrent one, and erases that history. The owner accepts or replaces its last value. The concurrent password
goes into the history, where it should be a conflict. It is not erased.

**Cause.** Only the removed device's snapshot is left. One in which its value replaced the other, and one in which it purged the other, can have the same changes, so no rule is right for both.

**Fix.** Since no guess is right, the owner chooses. A salvaged change names twice a parent that it is only guessed to replace. Snapshots keep that, and no release's merge heeds it.
Accepting the change first writes that parent's value again, so the two are in conflict, with the accepted one shown.

**Fixes that were not kept.** Dropping the guess passed the tests of `internal/records` and `internal/replica`. But, by a reading, a purge of the salvaged value on another device would then leave an old password current,
and 49c67af would merge the same edits otherwise. The [deduction that mended hand-overs](W1-false-conflict-after-a-hand-over.md) rests on a purge taking the whole record, and this one takes one value.

**Test.** `TestAcceptedSalvageSparesAValueThatItNeverReplaced`, which was expected to fail. It now also passes the records through a snapshot, and wants the conflict.

**Since then** [the merge heeds a guess](L4-a-kept-guess-ends-a-concurrent-value.md), so accepting no longer writes the other value again.

**Cost.** Accepting a salvaged field that was changed more than ten times gives a conflict with the value that it did replace. 20 bytes for each guess in a snapshot.
