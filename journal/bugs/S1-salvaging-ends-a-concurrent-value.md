# Salvaging moves a concurrent password into the history, where it should be a conflict

State: open

**Found by** the simulator (`--tangles` 40105 and 930191), in the sweeps for [erasing too early](S1-after-erasing-too-early.md).

**How it shows.** B and C change one password apart. A removed device purges the record as it had it, with B's value, and C hears only that device for a week and erases. C changes the password again, and then learns of the removal.
The purge no longer applies, so B's value should be in conflict with C's. It is in the record's history instead.

**Cause.** C's earlier values are now holes, and are salvaged from the spoilt snapshot. The purge has cut their line there, so `line.mayLeadTo` guesses that they replaced every older value of the record, B's too.
C's last edit passes that blow on. It is the guess that [accepting no longer trusts](L4-salvaged-value-with-a-broken-line.md).

**Tried.** Without the guess, both seeds and 20 of the script pass. But `purge-of-a-hole-then-its-copy` then fails: a purged password is back. So I kept it.

**A fix, not tried.** Let a guess carry a purge's blow, and not an edit's. That changes the merge, so it needs trials beside 49c67af, which would merge the same edits otherwise.

**Test.** `salvage-ends-a-concurrent-value`, a known script.
