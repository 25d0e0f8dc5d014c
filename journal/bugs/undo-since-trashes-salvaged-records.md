# `undo --since` offered to trash salvaged records

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After a [stranded base](../a-lost-base.md) had been copied, `log` dated its edits at the copying.

**Cause.** `log` went by a copy's own revision. So it did for stranded edits, and for those that a folder hands over when it is paired again.

**Fix.** A copy is dated by its changes. That is only its signer's word, so `undo --since` names the copies that were made in its span, and leaves them alone.

**Not chosen.** Listing a copy as housekeeping: it could then not be undone by ID either.

**Cost.** None.

**Test.** `TestACopiedBaseKeepsItsDates`, which was an expected failure.
