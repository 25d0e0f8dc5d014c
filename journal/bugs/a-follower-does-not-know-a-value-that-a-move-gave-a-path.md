# A follower did not know a value that a move had given a path

State: fixed

**Found by** a model, in one of a million [random scripts](../a-model-of-every-command.md).

**How it showed.** A password outlived a purge alone, with no path. One device replaced it, and another moved to a new paper key before it had heard of that. Accepting the new password left the old one current, with the new one in conflict.

**Cause.** A move makes up a path for such a record, in the same change as the value. A follower knows a moved change by its writes, and this had one too many.

**Fix.** Each write that a move makes up has the flag that says so.

**Test.** `TestMendedScripts`: "a follower knows a value that the move gave a path".
