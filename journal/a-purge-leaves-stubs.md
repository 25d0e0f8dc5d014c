# A purge leaves stubs

**Decision.** A purge of a record lists 8 bytes of each change's ID, in one record for all purges. The next purge drops the lists that all devices have agreed on.

## The problem

A copy that crosses a purge must go with its original, also after a checkpoint. [The earlier list](copies-share-their-originals-fate.md) lay in the purged record, whose ID is a hash of its path, so it was written only beside a held value.
Random scripts then showed more copies with no held value in sight: a reserve that an edit takes into the history, and an acceptance whose original had left with the history.

## The ways

| Way | Result |
|---|---|
| The list in the record, at every purge | Not built. It would confirm a guess of each purged path |
| Take an absent original for a purged one | Not built. A kept write's original is always absent, so it would end present passwords |
| Stubs, kept for good | 200 purges grew a snapshot by 26,009 bytes. Two tests of size failed |
| Drop them by an edit of their own, once agreed | Not built. Each purge would cost a second edit and checkpoint |
| **The next purge drops them, and a device joins its own at 32** | Both tests keep their limits |

## Wrong guesses

- Stubs outlast the purge, so they would also void the acceptance of a purged value that a hand-over brings back. A copy that is made in sight of a stub now has flag 16.
- With stubs, a restore that replaced a stranded value lost it to a crossing purge. It now takes a past reserve of that too.

## The price

A snapshot tells who made the last purges, when, and of how many changes. A copy that comes after its stubs have been dropped stays, as all did before.

## Changed tests

- `TestPurgeErasesAllButAConcurrentEdit` and `TestPurgeLeavesNoUnprovenBehind` wanted no change left. They now want exactly one, the stubs.
- `TestPurgedRecordsDoNotGrowASnapshot` now says that all have agreed. Its limit is the same.
- The stand-in for format version 1 purges by a clock, as that release did. With stubs, two of its tests failed.
- `replicatest` tells a draft which edits are agreed or revocable, as the library does.
