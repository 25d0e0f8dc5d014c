# Power cuts on one machine

**Decision.** Opening a store flushes both its files, because a killed process can leave writes that are readable but not durable. Each
crash window has a test on a model of the disk, and `lab/powercut` cuts the power of a virtual machine under the real programs.

A killed process keeps its page cache, so killing tests no `fsync`. The device's store and the mailbox's had both changed
since machines last lost power under them. Two things were done: a reading of `internal/store` against POSIX, ext4 and
bbolt's source, and a rig, `lab/powercut`. The reading found every fault below. The rig found none, before or after.

## What the reading found

A single cut was safe. The worst faults need two events: a process is killed between a write and its flush, the next
process reads that write from the page cache, and the power fails before the kernel has written it back.

| The next process | A cut then | Now |
|---|---|---|
| showed the killed commit | moved the head back | Open flushes both files |
| put a tail record behind it, and flushed both at once | could keep the second alone, which is damage | the same |
| reused or punched the pages that it had freed | could leave the older meta page over those pages, which is damage | the same |
| committed to a file that `Scrub` had renamed but not flushed the name of | gave the name back to the old file, and lost a saved edit | the first fold flushes the folder |

The others:

- After a fold failed at its last flush, reopening took the new generation for durable and overwrote the tail. Linux reports a
  failed write-back once, so flushing again proves nothing. The doubt now lasts until a fold succeeds, in that process.
- A crash or a full disk between an erasing commit and `Scrub` left purged values, or keys under an old passphrase, in
  free pages until the next erasure. The commit can now note that a rewrite is owed, and Open does it.
- `init` flushed one parent folder, though it usually makes two, and none if the path ended in a slash. ext4's journal hides this.
- An unfinished `vault.db.new` or `backup.new` stayed until the next one was written.
- A backup dated ahead by a wrong clock counted as the last day's until that date, so no other was made.

Each has a test in `power_test.go` that fails on the earlier code. The tests model the disk; the faults were not seen on a real one.

## Flushing in Open

The earlier code flushed `vault.db` only on the way to the tail's first write. Adding flushes before a fold and before
`Shrink` would still let a reader see what a cut takes back. A file that marks an unclean end would spare clean starts
the flush, at the cost of a state more; it was not built, since the flush is cheap. In turn, on a busy machine:

| | Before | After |
|---|---|---|
| `BenchmarkOpen`, µs | 24, 25, 24 | 108, 116, 134 |
| `BenchmarkCommit`, µs | 186, 181, 221 | 177, 200, 212 |
| `keystead-lab bench sync --count 20 --settle 300ms`, whole command, p50 ms | 22.4, 17.5, 18.6 | 19.0, 18.2, 17.9 |

A command that only reads now pays one flush of a clean file, which takes longer on a slower disk. A failed flush does not stop it.

## The rig

The programs run in qemu with software emulation, under Debian's 6.1 kernel, on ext4 with `noauto_da_alloc`. The record
and a peer device are outside. Killing the emulator alone would keep every write that had reached the disk, flushed or
not. So the rig serves the disk itself. At a seeded write or flush it stops answering, and keeps none, half, 95% or all
of the 512-byte sectors written since the last flush. Counting requests rather than time keeps cuts out of passphrase
hashing. A seed fixes the plan, but not the timing.

Seeds 1 to 29 and 101 to 128 made **570 cuts, with no violation**. The build was `c72d9fc` before its rebase, with the
driver's call of `Erasing`; its mailbox is older than `30b264f`.

| Load at the cut | Cuts |
|---|---|
| commands with no daemon | 151 |
| a daemon, commands and the peer | 128 |
| `init`, `set` and `passphrase change` in new folders | 75 |
| deposits in the mailbox | 72 |
| daemon, new folders and deposits together | 67 |
| the boot that recovers from the last cut, or the first commands after it | 77 |

In 139 of them processes were killed at random too. The checks covered 1,917 sets, 287 attachments, 301 imports, 333 purges,
11,250 edits that the peer showed as synced, 202 new folders and 20,316 receipts. The device erased history in 190 of its lives.

Builds with a flush taken out show that it can fail. Each ran seeds 1 to 3.

| Taken out | Seeds failed | How |
|---|---|---|
| every flush of `keystead` | 3, at the first cut | values lost, a head moved back, an empty `vault.db` |
| the tail's flush | 3, within six cuts | values lost |
| the flush before `Install`'s rename | 1 (without `noauto_da_alloc`) | a damaged store |
| the mailbox's flush of a deposit | 3, at the first cut | slots lost, and `server-reset` |

Two early failures were the rig's own. It expected the wrong exit code from an export while an attachment was on its
way. And it tore a commit block of ext4's journal, which that kernel refuses to mount; such blocks and the superblock
are now kept or lost whole.

## Not covered

- A disk that lies about a flush, tears inside a sector, harms a neighbouring one, or returns errors. A failed flush of a
  bbolt meta page [has a test of its own](bugs/L7-failed-flush-then-power-cut.md).
- Other file systems, kernels and systems, a full disk, and more than one processor in the guest.
- `join`, `recover`, `renew`, kept backups and `Shrink` were read, but the load does not aim at them. Nor does it reach the mailbox's expiry or reclaiming.
- A kill between a write and its flush. The window is too short for random kills, so only the tests above cover it.
