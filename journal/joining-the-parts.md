# Joining the parts of the vault

**Decision.** `vault` has 35 packages, each of one subject, where it had 70. A joined package connects its own parts, so no constructor takes more than ten arguments.
Only `peers` writes a `Peer`. `test/shape` keeps all three.

## The problem

[Splitting the replica](replica.md) gave each rule a package. Most were one type of a few hundred lines, whose constructor took a dozen of the others.
The folders that grouped them were no layers: by a model's study of 0.7.0, 23 of their 28 pairs imported each other. A reader found a rule by the architecture page, and not by the tree.

## The options

| Option | Result |
|---|---|
| One package for each of those folders | Not possible: they import each other |
| One package again | Reasoned. That was the state that the split had cured: any file could change anything |
| Join by hand | Not tried. It changes over 700 files, and others were changing the same ones |
| **Join along the graph of imports, by a program** | It used `go/types` to move files, strip qualifiers, rename and mend the planted bugs. When the one rebase conflicted, we ran it again |

| Now | Was |
|---|---|
| `peering` | contact, joining, alarms, rollback, statements, hearing, acks |
| `content` | access, basis, unfinished, current, replay, snapshot |
| `letters` | envelopes, offers, letters, strangers, meeting |
| `servers` | editions, places, boxes, unread |
| `checkpoint` | checkpoint, attic, lineage |
| `compaction` | summary, verdict, aside (now `Background`) |
| `erase` | erase, final (now `Horizon`), past |
| `recovery` | backup, salvage, rejoin |
| `wanted` | stock, readback |
| `local`; `trust`; `mail` | each with chunks; seals; branches |
| `records/edit` | edit, copying, undo |
| `records/transfer` | transfer, unpurge, moving, exposure |

## Counts

Tests are left out, but the two packages of test helpers are counted.

| | Before | After the move | After the rest |
|---|--:|--:|--:|
| Packages | 70 | 35 | 35 |
| Imports among them | 671 | 300 | 301 |
| Exported functions, methods and types | 2,570 | 2,570 | 2,558 |
| Functions named `New...` | 65 | 65 | 40 |
| Most arguments of one | 22 | 22 | 10 |
| Other packages that assign to a `Peer` | | 10 | 0 |
| Packages on an edit's path, from `Put` to synced | 82 | | 61 |
| Those in `vault` | 49 | | 28 |
| Lines | 55,468 | 55,221 | 55,310 |

The path is a trace of every call between two devices on a direct link. It has 318 files, and "before" maps each to its earlier package.
The last column includes other work that came meanwhile. By themselves, the constructors saved 241 lines, the one writer cost 167, and unexporting took 48 names away, about as many as that writer's methods added.

**So the code is no smaller.** The study had guessed at 1,600 lines. What has gone is packages and wiring, and an edit still runs the same code.
Nor does a part need fewer others than it did. Its package takes the packages below it whole, and the parts share one set of fields, through which each can now reach its neighbours.
Some of a `Peer`'s methods keep fields that change together in step, and some only set one.

Each of these steps kept the simulator's digests: every scenario with one seed, 120 random runs, and 210 with thieves, tangles, copies, upgrades, traitors and the like.

## What was not joined

- `history`, `membership`, `agreement`, `records`, `txn` and `keys` are real boundaries. Each is pure or holds secrets, and is tested alone.
- `mail` and `letters` are two sides of one thing, but `servers` and `peering` read mail, and letters are written from what those know.
- `findings`, the alarms and `status` all report, but from the bottom, the middle and the top.
- `old` stays apart, so that it can go whole. Its seals and lineage had to join `trust` and `checkpoint`, or stay as two packages of one type each.
- The views stay. They are all that keeps the layers above from changing what is stored.

`recovery` and `records/transfer` are the loosest of the joined packages: their parts share a purpose, and little code.

## Code for earlier releases

We had meant to delete what serves only an earlier release as a live peer, and found nothing that we could show to be unreachable.
[The second gate](version-gate.md) had deleted 57 lines of the product and added 62.
What still names an earlier release opens its folders, backups, bundles and deposits, judges the acts that it signed, or is the gate's own "upgrade me".
`deadcode` finds two functions in `vault`, which only tests call. A search for methods that nothing calls found one, and three entries of views: 6 lines.

Reading each write to a `Peer` did find a bug: [two fields with one key](bugs/a-folder-that-two-releases-wrote-was-damaged.md).
