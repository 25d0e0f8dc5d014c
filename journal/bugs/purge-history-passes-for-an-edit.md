# `purge --history` passed for an edit that created the record

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** It revived a record that another device had purged, and showed a password that another had replaced. `log` called it a creation, and `undo --since` trashed the record or removed its password. A move to a new vault was logged as a creation too.

**Cause.** It wrote all present values again, with a creation date and no parents, and purged the rest.

**Fix.** It leaves the present values in place, and lists the writes to erase. A move, and the rewrite of an earlier release, are logged as `copy`, and `undo` passes over them. [The design](../what-an-edit-has-seen.md) has the options and costs.

**Tests.** `TestThePurgeOfAHistoryChangesNothingThatCrossesIt`, `TestThePurgeOfAHistoryVouchesForNoValue`, `TestHousekeepingIsNoCreationAndIsNotUndone` and `undo_purged_history.txt`.
