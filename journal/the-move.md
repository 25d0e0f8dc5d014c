# The tree shows the layers

**Problem.** A model's review of 22f47cc counted 134 entries in the root, 39 packages side by side in `internal/`, and 291 lines with words that only this project used.
`Core` and `Exchange` embedded `Replica`, and the scheduler's `peer` embedded the replica's, so every layer offered all 266 exported methods of the replica as its own.
A reader could not tell from a call which layer decided.

**Options.**

| | For | Against |
|---|---|---|
| Move by hand, a package at a time | small commits | each one breaks every open branch, and some 300 planted bugs are text patches |
| One script, run while nothing is unmerged | one break; it can be rehearsed on a moving tree | needs a quiet minute |
| Split `replica` first | the real gain | the new rules were being written in it |

**Choice.** One script, in four commits after 0e45017.

1. The library's tests reach a vault's inside through `labhook.Inside`, so they could go to `test/`. That puts some 60 lines into the product that only tests call.
   Exporting a shared rig and leaving a few tests in the root would have avoided it, at the price of renaming every helper.
2. The type checker found each use of an embedded field, for three systems, and spelled it out: about 1,300 lines. Planted bugs were rewritten by the same positions.
3. Words were replaced in identifiers, comments and the manual, and not in strings, since `"nod"`, `"gist"` and `"keystead blow 1"` are hashed.
4. Packages went into `proto`, `vault`, `sync`, `host`, `server` and `app`, and the linter now holds their order.

| Before | Now |
|---|---|
| blow; hearsay; eclipse | tombstone; unproven change; shadow |
| spoilt; estate; leftover; handing | invalidated; previous store; carried edit; rejoining |
| nod; gist; sated | up-to-date reply; digest; supplied |
| chores; modest; stock | `upkeepDue`; `checkLimits`; `chunkSet` |

Earlier journal entries keep the old words and paths.

**Check.** The digests of every scenario and of 100 random seeds were the same before and after.

**What failed in rehearsal.** "Leftover" meant a carried edit in one place and a temporary file in another, and "sated" had two senses too; one table of words broke the build.
"Hearsay" is a noun and "unproven" is not, so a dozen sentences needed mending one by one.

**Not done.** Act, cut, keep, hole and attic stay: the manual defines them, and "keep" cannot be told from the verb by a script. The public `Unpurging`, `Brought` and `Past` stay, since programs use them.

## The last pass, for 0.6.0

**Problem.** After [the split](replica.md), `Replica` still had 90 exported methods, and six interfaces in `vault` had 12 to 19. Reading who calls each showed two causes:
some rules had never left the replica, and some parts had two subjects.

| Step | Exported methods |
|---|--:|
| Sealing and opening letters, with the earlier link keys, went to `peering/envelopes` | −5 |
| Reading chunks back, and their rot, went to `content/readback` | −5 |
| The stored identity and the unlock key went to `keys.Own` | −6 |
| Drafting a statement went to `peering/statements`. The replica still signs it | −3 |
| Three ways to take a chunk became one | −2 |
| Forwarders went, and the lab's list of contents moved to `status` | −9 |

`contact` (19 methods in its view) gave off `branches` and `joining`, `boxes` (16) gave off `unread`, and `letters` (13) gave off `meeting`.
The upper layers can call about as much as before. What is gained is that a call names the package that decides.

**Left, since only the count would move.**

- The root calls 15 methods. They are the owner's commands, such as `Approve` and `Recover`, and plain facts, such as `ID`. Zero would take a forwarder for each in the driver.
- `rollback.View` has 14: the counter, the marks and the signs of a copy are one state. `stock.View` has 11. `replica.Observer` has 13, but only the scheduler implements it, and each part names its own few.
- `Restate` serves only the lab and tests. I took it out, found its three lines copied to each caller, and put it back.
- Most parts still hold lower parts, and are not given facts. To change that is to rewrite rules, which equal digests could not vouch for. Of the seven new packages, all but `meeting` are tested only through the replica and the core.

**Releases have numbers.** The programs took their version from git tags, of which there are none, so each way of building printed something else. It is now one constant.
A plain replacement of the ordinals would have been wrong: in comments, tests and earlier entries here, "the second release" mostly means 0.4.0, which brought the second storage format.
An author's "word" became the holders hint, and the scheduler's "chores" the mailboxes' upkeep.

**Copied and dead code.** A search for six or more lines in common gave 739 pairs. Those outside tests, among the first 150, were nearly all imports and lists of fields. On function bodies alone, outside tests and from five lines, it gave 102, of which four are the same to the letter.
Those are openings such as taking a lock, so nothing was merged. `deadcode -test` found only three public functions of `mobile`. A count of uses by the type checker found three dead methods, which are gone.

| The review's check | 22f47cc | Aim | 5e3fd46 | |
|---|--:|--:|--:|---|
| Entries in the root | 134 | 30 | 30 | met |
| Lines of the largest product package | 17,570 | 6,000 | 5,900 (`cli`); `records` has 5,890 | met. The review's own 5,500, and 4,500 in `vault`, are missed |
| Most methods on a type | 952 | 200 | 199 (`cli.app`); `Replica` has 143 | met. The review's own 150 is missed |
| Exported methods of `Replica` | 266 | 60 | 60 | met |
| Those that the root calls | 119 | 0 | 15 | **missed** |
| Embeddings of `Replica`, `Peer` or `Scheduler` | 4 | 0 | 0, and one in the rig `replicatest` | met in the product |
| Lines outside tests with a private word | 291 | 0 | 2, both labels that are hashed | met but for those |
| Packages in `internal` over 300 lines with no test file | 3 | 0 | 0, and the two rigs `replicatest` and `recordstest` | met in the product |
| `go test -short ./...` on five cores | over 330 s | 120 s | 105 s, in one run on a busy machine, with a few results cached and one failure | met, roughly |
| Digests changed by a move; planted bugs or scenarios lost | | 0; 0 | 0 of 754; 0 | met |
| Most methods on an interface in `vault` | 13 | 10 | 14, 13 and 11 | **missed** by three |

The digests are of every scenario at one seed and 125 random runs, before and after. All 324 planted bugs still compile, and the 17 that were renamed or lie in the files that lost most code were run and caught.
The one failure was `TestARecoveredDeviceDoesNotAskAboutAPhoneThatHasHeardOfItsRemoval`. With ten at once on three busy cores it failed 10 runs of 500, and 4 of 500 at 9b685fe, before this pass. I did not trace it.
The architecture page was rewritten as a table from changes to files.

**A model's trial of that page.** A model that had read only the page and a truncated list of files placed five changes, and then scored itself against the source. It had the right package for all five, and the right file for three. No person has tried it.

| Change | Its guess | Verdict |
|---|---|---|
| A mailbox refuses a new kind of oversized deposit | `mailbox/boxes.go` | wrong file: that has only the quota's default. Refusals are in `checkin.go` and `ranges.go` |
| Merging two concurrent renames | `records/merge.go` | wrong file: that says what a change replaces. `record.go` chooses among concurrent writes |
| A longer wait before a silent server is dialled | `courier/tuning.go` | right |
| One more export format | `importer/layouts.go` or `json_formats.go` | right |
| A new condition for erasing | `agreement/plan.go` | right |

The two rows are mended. The third answer also hid a trap: a round's own wait [must outlast that dial](bugs/sync-ends-before-a-spared-mailbox-is-dialled.md).
