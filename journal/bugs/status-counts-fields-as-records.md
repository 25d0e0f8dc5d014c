# `status` counts fields in conflict as records

State: open

**Found by** a model tester, on the real programs of 0.8.0.

**How it shows.** Two devices, apart, each set `password` and `pin` of a vault's only record. After a sync, `status` says "2 records in conflict".

**Cause,** by reading. `Status.Conflicts` counts conflicts, of which a record can have one for each field. `cli/describe/verdict.go` calls that number records.

**Suggested fix,** not tried. Count distinct records, or say "2 conflicts".

**Test.** `TestStatusCountsARecordInConflictOnce`.
