# A restored device whose new edits pass the quota never agrees by mailbox

State: fixed

**Found by** the simulator, in shrinking `--turns` 500607.

**How it shows.** A folder is put back, and writes 60 kB before it syncs. The quota is 48 kB. While the devices only take turns, each raises `diverged` at every turn and neither gets the other's branch: 12 of 20 seeds. With the default quota 20 of 20 pass. Nothing is lost.

**Cause.** There were two. Only the device with the higher number sees the branch. It cannot tell where the branch begins, so it deposits the chain from its start, and the quota cuts that short.
Its peers deposit nothing, since its number seems to cover theirs. So two small edits stalled too, behind a history that is larger than the quota.
And a reader fetched only pages whose numbers pass its own, which the first edits of another branch do not.

**Fix.** A deposit that is cut short marks each branch that its writer sees, so the peers deposit theirs. The writer then knows just what they lack, and offers those pages under a number past their tip. No format changes.
The marks alone cured the long history (6 seeds of 6), and left the large branch at 12 failures of 20.

**Not taken,** by reasoning. Fetching every page of any incomplete deposit. A reader would fetch a whole quota again at each `sync`, until the writer came back.

**Tried.** [Fetching every page when a chain has two tips](H1-attachments-stall-in-turns.md) cures the original seed and not this, where the readers still have one tip.

**Tests.** The scenarios `branch-larger-than-the-quota` and `branch-behind-a-history-larger-than-the-quota` failed 12 and 2 seeds of 20. Each now passes 40.
