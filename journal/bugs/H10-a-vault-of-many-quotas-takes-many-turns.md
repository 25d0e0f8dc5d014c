# A vault of several times the quota takes as many turns to erase

State: open

**Found by** the simulator, `--turns` seed 942. It was not tried on the real programs.

**How it shows.** Devices have one turn a day, and mailboxes allow 48 kB. With 115 kB of records, a purge is erased on the fifth day, and the simulator allows four. Every turn makes progress, and nothing is lost.

**Cause.** A device agrees to a checkpoint only once it has the snapshot, even if it has every edit under it, and a turn carries one quota.
In the seed a newcomer also wrote a checkpoint of its own, which the others then had to fetch.

Seed 23000411 is of the same kind. A folder that was paired again gains history at every turn, and needs over twelve.

**Not tried.** Having each device build the snapshot from its own edits. Pieces are encrypted under random nonces, so that changes the format.

**What to do.** Have two devices online together once.

**Test.** `lab/sim/known/erasing-waits-for-a-large-snapshot.txt` fails 8 seeds of 10, and none at the default quota.
