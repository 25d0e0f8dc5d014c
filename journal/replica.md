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

**Decision.** Each rule is a package that owns its state and is given only the parts below it. Only `replica` has keys that sign. `Replica` has 181 methods, from 1,033,
and its package about 3,500 lines. Drafting edits has left `records`, which has 5,750 lines, and 173 methods on `State`. It took three steps.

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

## The third step: by subject

After the second step we wrote here that no tool could move the rest, since nearly all of it reached `state`, the keys or `attach`. That was wrong. We had asked which methods
reach *only* lower state, so one stray call held back all its callers. This time we gave each of the 746 methods and each field a subject by hand, put the 31 subjects in
order, and had a program list the methods that then reached upwards. There were 29, given a few facts in `local` (locked, joining, restored, the position) and a short list of calls for each
part that must sign or store. About 80 assignments to another part's fields became methods of the owner.

| | Methods of the largest type | Lines of the package | New packages |
|---|--:|--:|---|
| `replica` | 746 → 181 | 14,241 → 3,500 | 31, of 129 to 1,105 lines |
| `records` | 219 → 173 | 10,681 → 5,750 | `codec` below it; `edit`, `transfer`, `undo`, `unpurge`, `moving` and `copying` above |

`internal/vault` as a whole grew from 36,000 to 39,300 lines. Most of that is imports, constructors and views.

| | Taken | Not taken |
|---|---|---|
| The stored state | each part declares a struct, and `state` embeds them all. The bytes are the same | an entry for each part: a new layout, and more writes in each commit |
| Hand-over, repairs, erasing, writing checkpoints | parts that name what they need of the replica in an interface of at most ten methods | packages above the replica, as we had planned. `Upkeep` runs them between its own steps, so the driver would have had to keep that order |
| The layers above | a view of each part, in a field | forwarding methods: the move made about 190 |
| Fifty packages | eight folders by subject | folders by layer. A newcomer knows the subject of a change, and not its height |
| `records` | functions of a `*State`, which read it through accessors | exported fields: any drafter could then change a merge |

Each move was a script that ran in under a minute on the latest commit, so others went on working in the same files. The simulator's digests were the same before and after each,
in 721, 735 and 736 runs.

Planted bugs are patches on text, and most of that text changed. So the script first added each patched function to the source under another name. The move then rewrote and
type-checked both, and their difference became the new patch. Two still failed to compile, since each took away the last use of an import.

Two hazards are worth knowing. Exporting a field can hide one of an embedded type with no error, as `Mail.acts` would have hidden `Letter.Acts`. And the encoder drops two
embedded fields that have one key, so a test checks the state's keys.

## Where this falls short

- **Few parts are given facts and return a plan.** `agreement`, `keys`, `removal` and the drafters of edits come nearest. The others hold the parts below them and ask those, and
  most put their own writes into the transaction. `rejoin`, `repair` and `summary` each take about twenty arguments, which shows how much their rules depend on.
- **Nine parts call back into the replica,** mostly for `Records` and `review`, which may store revisions. The cycle is now listed in `parts.go`, but it is still there.
  Ending it would change the order of events, so it is no move.
- **Some state has several writers:** `local.Standing`, and the fields of a `Peer`, a `Checkpoint` and a `Mail`. `Mail.Vetted` could now be set from above.
- **`Replica` has 90 exported methods,** where the review asked for 60, and five of the view interfaces have more than its ten.
- **Tests that play an earlier release stay in `replica`,** since they need its keys. So `replay`, `access`, `carried` and `migrate` have none beside them, and
  about thirty names are exported only for tests.

For a further move: build `keystead-lab` before and after on the same base, and compare the sorted output of `sim --digests`. Keep the order of reads from `Rand`, and keep a
condition that reads chunks behind the test that skipped it. `go test ./lab/sim -run PlantedTexts` lists the planted bugs to mend. It does not compile them, so run those with `-plant`.

## A first reading of the architecture page

A model that had not seen the code was given docs/develop/architecture.md and the names of the Go files, and wrote down where five changes would go. It then checked each by searching
and reading, and made none of them. That is one reader, who also marked its own answers.

| Change | Its answer | Found | What misled |
|---|---|---|---|
| An alarm when a peer's clock is a year off | `findings/finding.go`, raised in `hearing/hearing.go`, worded in `device/wording` | **Right**: `hearing.go` measures the clock. It missed `KnownSkew` in `peers/silence.go`, and that `doctor` has such a check already | The page did not mention peers' clocks, or say how a finding is added |
| Deposits go to eight mailboxes, not six | `routes/choose.go`, and `reach` | **Right package, wrong file**: `mailboxCount` and `mailboxDepth` are in `routes/routes.go` | The page named the home of the waits, and not of the counts |
| Erasing waits seven days after the last agreement | `agreement/plan.go` | **Right, but half**: `Decide` is given neither the time nor when a device agreed. `erase/agree.go` would have to give both | "When history may be erased" sounded as if it had a clock |
| A limit on new boxes an hour for each token | `mailbox/boxes.go` and `options.go` | **Right package, wrong file**: `allowances` in `mailbox/room.go` counts new boxes, by address. The mailbox knows no tokens, which are in `server/access.go` | One word, "limits", stood for two packages and sixty files |
| A count of a peer's unacknowledged attachments in `status --json` | `reports/status/status.go`, the root's `status.go`, `ops/shapes.go` | **Partly right**: `shapes.go` needs nothing. It missed the count itself, which belongs beside `MayLackChunks` in `acks/acks.go` | "JSON goes through `ops`, which has its shapes", and `acks` spoke only of edits |

So a right package was named five times of five, and a right file three times. No answer was whole. The page now has each missing fact, and names `ramp`, `sshagent`, `desktop` and `strength`.
The mended page has had no second reader.
