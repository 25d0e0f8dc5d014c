# A locked device calls a removed device's purged attachment local-only

State: open

**Found by** the simulator (`--tangles` 7101465). The real programs have not been tried.

**How it shows.** A removed device attaches a file and purges the record. One device gets the file, and its peer does not. The owner accepts the purge. While the first device is locked, it counts one edit as local-only.
Nothing is lost, and the count is right once it is unlocked.

**Cause.** A checkpoint leaves out a held attachment both when it was purged and when no device could fetch it. Only the records tell which (`stillNeeded`), so a locked device takes the cautious answer.

**Not tried.** Storing the answer while unlocked, for each such attachment.

**Test.** `lab/sim/known/locked-beside-a-purged-attachment.txt`, which fails 14 of 300 seeds.
