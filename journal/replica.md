# Splitting the core

**Decision.** What is accepted, stored, signed and shown as synced is in `internal/replica`, which has no timer and knows no path. It reports
changes to an `Observer`. The linter refuses any import or call that would give it a clock, a disk or a network. The library and the
simulator both drive a device through one `Step`.

## The problem

`internal/core` was one struct of 96 fields and 385 methods. Asking whether a deadline had passed also armed a timer, and the rule that a
counter is on disk before its statement leaves rode on the variable that also meant "save in five minutes". Two bugs sat where the simulator's
driver differed from the library's: `Sync` took 8 s with no servers, and a folder swapped back across a renewal raised no alarm.

## How it was done

We recorded the simulator's digest of every byte stored and sent, for 103 scenarios, 300 seeds and 50 seeds with running copies. All 453
were the same after the move. Two changes that alter bytes were made apart from it: a dismissal is sealed after the new key and not before,
and the second copy of the head is written after sending, as the library always did.

## Options

| | For | Against |
|---|---|---|
| Each call returns a summary of what changed | the replica calls nothing | the scheduler reads some things between a letter's statement and its revisions, so the digests would have changed |
| **An observer that is called at once** | same order of events | 14 methods; it must not change the replica |
| Packages for checkpoints and content below the replica | smaller packages | taking a checkpoint stores revisions and signs keeps, so they would call back up |

Checkpoints and content stayed as files of the replica. Their pure parts are in `history` and `records`.
