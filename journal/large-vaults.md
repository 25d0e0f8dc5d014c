# Large vaults

**Decision.** Work that grows with the vault takes the lock only in short **turns**, and runs beside the device's steps. It decides nothing: it prepares what the usual code then finds ready,
and whatever cannot wait does the work again at once. Nothing new is stored.

## The problem

An earlier trial by a model found that at 30,000 records a purge stopped the vault for 0.7 s, a list, search or log for 0.1 to 0.2 s, and that one `get` without a daemon took 185 ms.
We measured it again, and it was worse beside a stream of edits: on 22f47cc each edit took 70 to 110 ms for seconds after a purge, and the slowest 1.3 to 2 s.

**The roofline.** An edit must wait for one commit of the other work, 2 to 8 ms here. A cold `get` with no index must read and decrypt the vault, 15 MB: by the profile about 20 ms on two cores.

## What was built

| Part | How | What it gains |
|---|---|---|
| Surveys (`records/survey.go`) | a state lists each family of records, and again whenever it changes. A survey is a place in that list, and takes 200 in a turn. At the list's end it has seen all as they now are | the rows for list, search, log and export |
| Packing (`records/packing.go`, `replica/aside_write.go`) | the same walk for a snapshot. Pieces are encoded and sealed outside the lock, and stored 512 KiB at a time. The last turn redoes only those that changed | with the next three, the purge. They were not timed apart |
| Checking and merging (`replica/aside.go`) | a new checkpoint is not used until it is checked and the records from it are merged. The old records serve meanwhile | also the unlock |
| The attic ahead (`replica/aside_erase.go`) | small files, written while the history is still stored | |
| Rewriting the file (`store/scrub.go`) | copy in turns, then the keys written meanwhile. The tally shows that the copy is whole | |
| The backup's check | runs on the frozen tables | the backup |
| A glance (`records/narrow.go`) | the first read after an unlock merges only the families that ever named its path | 60 ms of a cold `get`, or 160 after a checkpoint |
| No hashing of bodies at a start | checksums, the tally and sizes are still checked. The hash is, after an upgrade, in a backup, and if a body does not decrypt | 18 ms of a start |

A vault counts as large from 256 KiB. `keystead-lab sim --aside` makes every vault large. Without that flag the digests of 674 simulator runs were the same before and after.

## Measured

`keystead-lab bench large --records 30000`: two devices save in turn without a pause, beside a relay and a mailbox, all on the same two cores of a busy machine, with fsync. Three runs each, alternately.
Each figure is a run's **slowest** edit in ms, from the save until the other device reads it, so it includes waiting for a processor.

| Beside | 22f47cc | Now |
|---|---|---|
| nothing | 8, 7, 14 | 8, 23, 10 |
| list | 70, 75, 107 | 12, 14, 55 |
| search | 79, 82, 74 | 8, 13, 11 |
| log | 126, 78, 90 | 15, 12, 16 |
| export | 79, 93, 53 | 16, 17, 24 |
| backup | 298, 321, 312 | 23, 23, 25 |
| the first purge, over the import and some 3,500 edits | 592, 636, 605 | 40, 42, 37 |
| a second, two seconds later | 598, 586, 585 | 45, 60, 67 |
| a backup after that, while erasing goes on | 2,048, 1,555, 1,317 | 47, 9, 26 |
| an unlock (the longest wait for the lock) | 39, 53, 34 | 0.4, 0.6, 0.2 |

On one device with 650 edits and no traffic, the slowest read after a purge took 10 and 18 ms, and 21 to 25 at a load of 100. **So the target of 20 ms is missed for a purge, and narrowly for a backup.**
What is left is the checkpoint's last turn, which hashes the spine twice and regroups all entries, and the one commit that deletes the erased history. Both grow with the edits since the last checkpoint.

| A new process, medians in ms | 22f47cc | Now | Now, 300 records |
|---|---|---|---|
| Open and close, after the import | 21 to 25 | 4.4 to 4.7 | 3.7 |
| With an unlock and a `get`, less the passphrase's hashing | 102 to 111 | 31 to 35 | 4.5 |
| The same two after the purges | 11 to 14; 205 to 225 | 17 to 20; 50 to 52 | 17; 46 |

The last row is not like for like: the faster build got more edits done, and a start reads each one since the last erasure.
The program's `get` took 61 ms after an import and 81 after a checkpoint, against 22 with 300 records, at a load of 100.

An ordinary edit is no faster: `bench edit --pause 5ms` gave a p99 of 14.8, 18.4 and 16.4 ms before, and 15.9, 14.7 and 19.8 after, with ten processes on two cores.

**Costs.** An export takes 125 to 140 ms where it took 57 to 94, since it no longer uses both cores, and beside edits a list takes 90 to 150 where it took 70 to 100. Erasing ends a second or two later.

### Measured again

Three runs on a machine with a load of about 90. Beside nothing at all the slowest edit took 22 to 32 ms, so 20 ms could not be shown for anything. A build that timed the lock gave the processor time of each long hold too.

| Beside | Slowest edit, ms | Most processor time in a hold of over 8 ms |
|---|---|---|
| list, search, log, export, backup | 20 to 35 | 1 to 3 ms |
| a purge, and the erasing after it | 41 to 72 | 12 to 25 ms |

So the first row is the machine's, and **the purge still misses.** Its long holds are the two named above. The erasure is one atomic commit, and we did not split it. Thinning its arrivals took 2.1 ms for each author of 1,750 edits, and now takes 0.45.

On one quiet core the program's `get` took 26 ms more with 30,000 records than with three, and 31 ms more after a purge (medians of 15). A command that hashes no passphrase took 14 ms, so that makes 40 to 45.
`bench large`, whose vault also has thousands of edits by then, gave 39 and 46 ms on the shared cores, and 58 and 83 with all its processes on one.

### Less work for each record

The library's calls on one unpaired device with 30,000 imported records, on four cores at a load of 4. Medians of seven in ms, two runs each. Each row adds one change.

| | Search, no hit | List | Export |
|---|---|---|---|
| Before | 35, 35 | 227, 222 | 86, 85 |
| Fold ASCII eight letters at a time | 30, 29 | 226, 225 | 87, 79 |
| Decode each write where it will lie | 24, 24 | 218, 223 | 79, 82 |
| List: gather a record's origins without repeats, in a buffer of full size. Export: look for earlier files only in changes with a dead write | 25, 25 | 176, 174 | 65, 72 |
| List: a record with one live change has that origin. Search: know the usual fields' names | 23, 23 | 102, 111 | 67, 63 |

To say whether a record is local-only, a list had decoded it twice more, and allocated 167 MB in all; now 30. A vault that is wholly synced never did that, and gains little.
We guessed that the buffer would stay on the stack, but 122 MB were still allocated. About 25 ms of a list parse addresses for `Site`. The turns themselves did not show in the profile.
`bench large` was not run again.

## Options

| Not taken, by reasoning | Why |
|---|---|
| Readers outside the lock, with edits queued for the records | a second save would wait for the reader |
| A second copy of the records for long work | twice the memory. And a checkpoint must follow its author's last edit, so each save would start it again |
| A stored index from paths to pieces | it alone makes a cold `get` independent of size. But a locked device cannot keep it up, and each purge must erase it |
| Check the store's files once a second, not before each send | 1.6% in the earlier trial, for noticing a replaced folder later |
| Store only the changed part of the state | encoding it is 5% of a step, and it would be a new layout |
| Keep the marks' files open | three descriptors for each device. They are now opened without Go's poller; that was not timed alone |

## Wrong at first

- Joining a snapshot's pieces is one copy of 17 MB, which Go cannot interrupt, and the collector waited for it. The merge now reads the pieces where they lie.
- Work that gives up a lock and asks again at once mostly gets it. An edit needs it several times, so the work now yields after each turn.
- A survey that kept its finds in a map made `Paths` take 45 ms where it had taken 19. With a list it takes 20.
- A held value of a record that is not visible has a name that depends on other records, and surveys missed a change to that. A property test found it.
- The library's `get` was fast while the program's was not: every command ends by asking whether the vault has moved, which merged it all.

## Still under the lock

An import (0.5 s for 30,000 records), `Verify`, a move to a new vault, finishing all this at `Lock` or `Close`, and every repair. A vault that format version 1 made, a device that is joining,
and one with holes or rot merge and write checkpoints within a step, as before. A `set` without a daemon still merges the whole vault.
