# After a move, accepting all put an old value beside the present one

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md).

**How it showed.** The owner accepted what the followers had brought, and had a conflict with a value that he had removed or replaced.

**Cause.** There were two. A held removal is not listed while its field has no value, so a later follower who brought that value did not tie the two together. And a reserve of an old value was held as a plain write, although the new vault had that value in its history.

**Fix.** A follower also looks at the unlisted removals, and leaves out such a reserve.

**Test.** Two lines of `TestMendedScripts`, which failed before.
