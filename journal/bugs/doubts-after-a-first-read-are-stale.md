# The vault's doubts are out of date after a first read

State: fixed

**Found by** a model, by reading, beside [the same after a lookup](the-first-lookup-leaves-out-a-warning.md).

**How it showed.** A locked device gets an edit that gives two records one path. An app unlocks, gets some third record, and asks for `Doubts`. It is told of none until something lists the vault. The count of held values could be old likewise.

**Cause.** A first `Get` merges only its own record, and `Doubts` went by the counts of the last full merge.

**Fix.** `Doubts` merges the records if edits have come since they were counted. So the rule stands in one place, whatever was read before.

**The price.** That call then costs a full merge. A record's own `Doubts` were right already, and need none.

**Test.** `TestDoubtsAfterAFirstReadAreOfAllRecords` failed before.
