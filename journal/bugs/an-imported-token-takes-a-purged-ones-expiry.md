# After a purge, an export and an import, a git token takes its predecessor's expiry

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Git stores a token with an expiry. The owner replaces the token, purges the history, and moves to another vault by an export. Git was then not given the new token, as if it had expired.

**Cause.** Only the history shows which token an expiry was saved with. An export joined all the versions that a purge had left into one.

**Fix.** A version that git saved, and whose password is gone, stays a version of its own. A CSV export has no history, so there the expiry still goes with the new token.

**Test.** `TestAnImportedTokenDoesNotTakeAPurgedOnesExpiry` failed before the fix.
