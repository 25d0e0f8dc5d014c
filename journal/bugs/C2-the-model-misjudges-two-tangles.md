# The simulator failed right behaviour in two kinds of tangle

State: fixed

**Found by** the simulator, in [long sweeps](remainders-from-long-sweeps.md). The product is unchanged.

## `revived`: `--tangles` 31437 and 50395, and default seed 940143

**How it showed.** A password is held, and the owner writes another at its path without ever having been shown it. The held one is later accepted, or lifted by a recovery. Both then show as a conflict, which is right.

**Cause.** The model took an edit to replace a held value if any of its changes named that one as a parent. But the editor puts the path in a change of its own, just so that naming the held change does not end its password.

**Fix.** Only the change that writes the field counts.

**Tests.** `accepted-value-outlives-its-path` and `lifted-value-outlives-its-path`. Before, the second failed 20 of 20 seeds, and the first was a known bug.

## `fork`: `--thieves` 42507

**How it showed.** D raised `diverged` for two of C's statements, and not at once for the third.

**Cause.** C held nothing by T8, and had just heard of its removal ahead of that removal's history. So C's statement had no row for T8, and it also left out retired rows. D lacked the removals, and could not tell those apart.
The [protocol](../../docs/spec/membership.md) lets it wait for them. The model looked only for removals under the statement's tips, so it thought that there was a row.

**Fix.** The model also asks whether the signer has a removal of an author of which it states nothing. The flag is still owed once the reader has the removals.

**Test.** `divergence-among-many-removals`, which failed 11 of 100 seeds and now passes them.

## Changed tests

| Check | Change | Why it is as strict |
|---|---|---|
| `revived`, `lost-edit` | A `set` replaces a held value only by a change to that field | A value that is no longer taken for replaced must now be found by `lost-edit` |
| `fork` | A flag may wait for the removals in the case above | It asks no less of any statement that has the row |

**Cost.** None.
