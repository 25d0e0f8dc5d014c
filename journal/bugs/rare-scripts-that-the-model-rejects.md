# Rare scripts that the model rejects

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) in memory. All but the first two have also shown on whole replicas.

**How it shows.** A long run fails at these seeds. Some may be the model's mistakes.

| Seed | Result |
|---|---|
| 23388 | The rename of a record that outlived a purge can be undone, but not after a checkpoint |
| 24176 | Two devices purge one record, and the first purge is then held. A value that only it had erased does not come back |
| 34907 | Twins that outlive purges are two records, both `recovered` |
| 36178 | A follower's purge, accepted after a move, leaves the archive flag |
| 51846 | Two devices resolve a conflict alike, and a later edit is undone. Undoing one of the two choices brings the conflict back |
| 90165 | A follower does not bring an old value that another follower has purged |
| 90364 | After a purge of the history, the undo of a restore leaves its value in conflict. Its script picks other values since the history goes by date |
| 91581 | A follower's purge, accepted after a move, leaves an old value |

They were all that failed of about 44,700, but for [one that was traced](a-purge-accepted-after-a-move-erases-an-unseen-old-value.md).

**Cause.** Not traced.

**What was tried.** No fix was built. A long run is not kept out of these.

**Tests.** `TestKnownBugs` in `lab/edits`, expected to fail.
