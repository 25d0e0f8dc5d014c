# Every read scanned the vault once anything was held

State: fixed

**Found by** a model's profile: after removals, five stores of 30,000 records took 45 s to read back, 96% of it in `heldClaims`. That run was not repeated.

**Cause.** A read warns of held values for its path, also those of another record that would move there. It found them by going through all records.

**Fix** (`records/claims.go`). The records with held values are indexed by those paths as they change.

**Test.** `TestAReadDoesNotLookAtTheHeldValuesOfOtherRecords` counts allocations. Beside 1 and 500 held records, two reads made 66 and 9,078 before, and now make as many in both.
