# A disk that is put back and removes its only peer may not get word to it

State: fixed

**Found by** the simulator, `--upgrades` seed 61000248. It needs no upgrade, and was not tried on the real programs.

**How it shows.** A whole disk is put back, unnoticed, and at once removes the only other device. That one is online and idle, and has not heard of it 30 s later.

**Cause.** The word lies in the remover's slot, and in the trace the removed device ignores the mailbox's notice of it. By a reading, that is because it holds a statement with a higher counter, from before the restore.
The remover has no peer left whose echo would make it raise its counter.

**Fix.** A device that loses its last peer skips 1,000 leases of counters. There is then nobody from whom that could hide a restore. A disk that has forgotten more than that relies on its own slots to show it.

**Not taken.** Reading a slot at every notice, which would undo what spares devices that are online together those reads. Raising the counter at each removal, which could hide a restore from the remover's other peers.

**Test.** The scenario `restored-disk-removes-its-only-peer` failed 6 seeds of 60, and now none of 150.

**Cost.** None.
