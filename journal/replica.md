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

# Splitting the replica

**Decision.** State leaves `Replica` by whole packages, under one rule: a lower package owns its state, is given facts and returns a plan, and only `replica`
signs and applies. Thirteen packages are out. **The aim of 200 methods and 6,000 lines is still far off.**

## The problem

The files that stayed grew. A review by a model found 952 methods on `Replica` at 22f47cc, and 110 of its 129 files in one cycle of calls. The new rules of
removal and erasing brought that to 1,013. Any file could set any flag or change any map, so no file held a whole rule.

## What has moved

| After | It owns | Its lines | Methods of `Replica` | Lines of `replica` |
|---|---|--:|--:|--:|
| | | | 1,013 | 18,442 |
| `txn` | the pending writes, the disk's reads, the first failure, and eight dirty flags | 215 | 1,009 | 18,487 |
| `keys` | the ring of content keys, who was granted which, the stored identity, the keystore, the unlock key | 549 | 1,000 | 18,078 |
| `chunks` | what is held, missing, staged or rotted; second copies; what a letter asks for; items that came in part | 624 | 978 | 17,638 |

Tests are not counted. The second row includes three methods that other changes added meanwhile.

Each move kept the digest of every simulator run that we compared: each scenario with one seed, 100 random runs, 30 with upgrades and 30 with thieves.
The planted bugs whose text moved were mended, and are still caught.

**The count fell by less than we had hoped.** The review gave `chunks` 1,723 lines, by whole files. But most methods in those files ask what a checkpoint, a seal or a peer
needs, and only look a chunk up at the end. They can leave only when checkpoints and peers are types of a lower package. The gain so far is in who can touch what:
18 files reached into the maps of chunks, and now none can.

## Choices

| | Taken | Not taken |
|---|---|---|
| Flags | `Mark`, `Has` and `Clear` on the transaction | readers that recompute by themselves, so that nobody calls `review`. That changes the order of events, so it is no move |
| Writes | `chunks` and `keys` put their own entries into the transaction | a list of writes returned from each call: every caller would only pass it on. Neither package signs |
| The layers above | `chunks.View`, of six methods that store nothing | handing them the `Set` or the `Tx`: the scheduler could then write. So `Written`, `Err` and the unlock key's three calls stay on `Replica` |
| A chunk that has rotted | two calls, `MarkRotted` and then `MarkInRecords` | a callback to ask whether the records need it |

Left behind on purpose: the write key, which is set only once its grant is signed; `paperKeys`, which needs the positions of acts; the room for attachments and the chunk
index, which need checkpoints; and `Uncounted`, a flag that is stored.

## The second step: by what each method reaches

Moving whole files had gained little. So we worked out, for each method, which fields it reaches through all that it calls. For a given piece of state, every method that reaches
only that and lower ones can leave together. A throwaway program on `go/types` moved those, and the few writes to the state became methods by hand.

| Package | It owns | Methods that left `Replica` | Its lines |
|---|---|--:|--:|
| `history` (more of it) | | 11 | |
| `local` | the ID, the time and the graph | 14 | 220 |
| `findings` | the list, and what is newly raised | 16 | 311 |
| `trust` | the acts, the roster, the signers, the introduction | 62 | 1,102 |
| `seals` | what has been read of each seal | 9 | 175 |
| `peers` | the list of peers | 36 | 661 |
| `checkpoint` | the three lists, the holes, the provisional tips | 104 | 1,742 |
| `attic` | the notes of its files | 21 | 347 |
| `lineage` | the traced history of version 1 | 23 | 394 |
| `editions` | the editions | 19 | 388 |

`snapshot` came with [large vaults](large-vaults.md), which with other work had brought `Replica` to 1,033 methods. It now has 746, and its package 14,300 lines. An exported method that left
keeps one line in `forward.go`, so the layers above still cannot change what is below. The simulator's digests were the same before and after, in about 680 runs.

**Where this falls short of the rule.** These packages are not given facts call by call: each holds the ones below it, and asks them. The compiler now keeps calls from running upwards, and
the lists can be changed only by their owners. But the fields of a `Peer` and of a `Checkpoint` are exported, and the replica still sets them. Most rules are still tested through `replica`.
The frozen repairs have no package of their own: their questions are in `checkpoint`, and what signs is in `replica`. `records`, at 10,700 lines, is not split.

## The rest, in order

What is left mostly reaches `state`, the keys or `attach`, so no tool can move it as it stands.

1. **Divide `state`** among the owners, with its CBOR keys as they are. `Joining`, `Restored` and the counter alone hold back `rollback`, `copies`, `vouching` and `unfinished`.
2. **Observing a statement** (`observe`, `branches`, `twin`) goes to `peers`, which can then hide a `Peer`'s fields. It calls the `Observer` in mid-change, so return events.
3. **What to offer and ask for** (`offer`, `wants`, `need`, `room`) only reads. Give it to `exchange`, with a view of the packages below.
4. **`rejoin`, `migrate` and the frozen repairs** go above the replica, as its clients.

For each move: build `keystead-lab` before and after on the same base, and compare the sorted output of `sim --digests`. Keep the order of reads from `Rand`, and keep a
condition that reads chunks behind the test that skipped it. `go test ./lab/sim -run PlantedTexts` lists the planted bugs to mend. It does not compile them, so run those with `-plant`.
