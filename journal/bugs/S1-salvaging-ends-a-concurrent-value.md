# Salvaging moves a concurrent password into the history, where it should be a conflict

State: fixed

**Found by** the simulator (`--tangles` 40105, 930191 and 7100038), in the sweeps for [erasing too early](S1-after-erasing-too-early.md).

**How it showed.** B and C change one password apart. A removed device purges the record as it had it, with B's value, and C hears only that device for a week and erases. C changes the password again, and then learns of the removal.
The purge no longer applies, so B's value should be in conflict with C's. It is in the record's history instead.

**Cause.** C's earlier values are now holes, and are salvaged from the spoilt snapshot. The purge has cut their line there, so `line.mayLeadTo` guesses that they replaced every older value of the record, B's too.
C's last edit passes that blow on. It is the guess that [accepting no longer trusts](L4-salvaged-value-with-a-broken-line.md).

**Tried.** Without the guess, both seeds and 20 of the script pass. But `purge-of-a-hole-then-its-copy` then fails: a purged password is back. So I kept it.

**Fix.** The guess is not made for a value that an edit has replaced, if the snapshot no longer has the record's creation, which shows that it was purged there. A purge's blow is passed on as before.
This is decided when the value is salvaged, so the merge is the same in every release. A checkpoint over holes cannot be checked, so 49c67af uses it as it is.

**Since then** a guess that a checkpoint has kept [no longer carries a later edit's blow](L4-a-kept-guess-ends-a-concurrent-value.md).

**Test.** The scenario `salvage-ends-a-concurrent-value`, which failed 17 of 20 seeds.

**Cost.** Where the guess would have been right, the replaced password is in a conflict with the current one, unless a [copy has the line](S1-links-are-erased-with-the-values.md).
