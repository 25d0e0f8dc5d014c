# A save to a purged record passed for the whole record

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** A record was purged under an open editor. Save said "Changed.", and left a record with only the changed field, or "NAME (2)", with no conflict.

**Cause.** `Put` with the `Base` of a purged record gave it a new path and date, as if the owner had meant to create it.

**Fix.** It writes what a device would that had not heard of the purge, so the value survives with a conflict on `@path`. The page says so.

**What failed.** A refusal was considered. A client that cannot ask again would lose what was typed.

**Test.** `TestASaveToAPurgedVersionIsInConflict` and `TestChangingRecords/editAPurgedRecord`.

**Cost.** None.
