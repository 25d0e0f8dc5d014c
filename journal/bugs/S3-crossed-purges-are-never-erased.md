# S3. Two purges that cross are never erased

State: fixed

**Found by** a model tester, in `crossed-purges-are-never-erased`.

**How it showed.** Two devices each purge a record while apart. Both records stay on every disk until some later checkpoint happens to be due.

**Cause.** Each purge's checkpoint has the other's record in its snapshot. Neither supersedes the other, and nothing asked for a third.

**Fix.** The merge of snapshots notes when one has a live value that another has seen and forgotten. A checkpoint is then due, from the author of the one with the lowest hash, or after ten minutes from any unlocked device.

The case had come to pass before this, through the new `purge --now`, which writes a checkpoint. Without that flag the bytes still stayed, so the case alone would have misled me.

**What I rejected.** "Two active checkpoints call for a third" does not end: two devices join at once, and have two again. My first version let both authors write, which ended, but left two clean snapshots in 6 runs of 20.

**Test.** The scenario `crossed-purges-are-erased`: 20 of 20 seeds fail without the rule.

**Cost.** One more checkpoint after such a crossing.
