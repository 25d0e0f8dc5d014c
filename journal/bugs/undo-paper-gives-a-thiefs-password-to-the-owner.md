# `undo --paper` listed a held password as the owner's own

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** It came back in the history without `never accepted`.

**Cause.** The [fix that brings it back](a-purged-password-of-a-removed-author-cannot-return.md) wrote no mark.

**Fix.** A flag on the write keeps the mark. It does not keep the author.

**Test.** `TestAnAcceptanceThatCrossesAPurgeIsNotListed`.
