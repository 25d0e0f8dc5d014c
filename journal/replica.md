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
signs and applies. Three packages are out. **Most of the split is still to do.**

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

## The rest, in order

The counts are of the methods in the files named, so they are upper bounds. Small pieces come first, since each removes calls that would run upwards from the next.

1. **`findings`** (11 or so): the list, its limit, and `Report`, `Raised`, `resolve` and `Acknowledge`. It needs only the `Tx` and the time. Nearly every later package raises
   findings, and can then return them in its plan. The `announce` methods stay.
2. **`places`** (70; `servers`, `edition`, `whereabouts`, `boxes`, `home`, `push`, `reliability`, `undeposited`). Begin with `editions`, which is a type already: give it the pinned list
   and the peers' serials, and have it return the IDs to await. `servers.go` and `push.go` sign, so they become plans, as `keys.PlanGrants` did.
3. **`checkpoints`**: the `checkpoint` type with `chunkindex.go`, the three lists, and the pure questions (`supersedes`, `setOf`, `bases`). This is the step that unlocks the others.
   Then `takeStock`, `unused`, `room.go` and most of `rot.go` and `lost.go` (94 with `need`, `offer`, `wants` and `skipped`) can take it as a fact, and follow to `chunks`.
4. **`heads`** (136; `peer`, `statement`, `observe`, `synced`, `stored`, `branches`, `rollback`, `copies`, `twin` and their like). Move `Peer` and `peerState` first, with their CBOR keys
   as they are. These files call the `Observer` in mid-change, so return events, and have the replica deliver them at the same points. Only the digests will show that the order is kept.
5. **`compact`** (178): the attic's list first, then `erase.go` as `PlanErasure`, then `verdict.go` and `summarize.go`, which alone signs. `waiting` becomes a field of the plan.
6. **`trust`** (162): most of it is questions about a roster, and belongs in `membership`. `members.go`, `roll.go` and `allowance.go` sign.
7. **`rejoin`** (40) and **`migrate`** (95) go above the replica, as its clients. `rejoining` embeds `Replica` today. The frozen repairs (63, in the files that begin `// Frozen:`) get
   a package of their own after step 3. Move those without rewriting them.

For each move: build `keystead-lab` before and after on the same base, and compare the sorted output of `sim --digests`. Keep the order of reads from `Rand`, and keep a
condition that reads chunks behind the test that skipped it. `go test ./lab/sim -run PlantedTexts` lists the planted bugs to mend. It does not compile them, so run those with `-plant`.
