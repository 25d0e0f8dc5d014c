# A restored device whose new edits pass the quota never agrees by mailbox

State: open

**Found by** the simulator, in shrinking `--turns` 500607.

**How it shows.** A folder is put back, and writes 60 kB before it syncs. The quota is 48 kB. While the devices only take turns, each raises `diverged` at every turn and neither gets the other's branch: 12 of 20 seeds. With the default quota 20 of 20 pass. Nothing is lost.

**Cause.** Not fully traced. The restored device makes the same deposit of five parts at each turn, and its peers deposit nothing, probably because its higher number seems to cover their branch.

**Tried.** [Fetching every page when a chain has two tips](H1-attachments-stall-in-turns.md) cures the original seed and not this, where the readers still have one tip.

**Test.** `lab/sim/known/branch-larger-than-the-quota.txt`.
