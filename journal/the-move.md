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
The root still holds the driver beside the public API.
