# History that arrives after a checkpoint

**Partly replaced.** Most holes came from erasing on a timeout, which has given way to [erasing by agreement](erasing-by-agreement.md). The code that repairs them stays, [frozen](erasing-by-agreement.md#the-frozen-code).

**Decision.** Records must be the same whether an edit arrives before a checkpoint or after it. Three rules keep that so. A device writes no checkpoint
that its own header would contradict. A change that is taken from a foreign snapshot is *hearsay*, which yields to the written change, and a snapshot
remembers which edits it lacks, and what has been replaced in whatever has yet to arrive. A purge names the record's history, and not only its live changes.
[docs/spec/records.md](../docs/spec/records.md#copies) and [docs/spec/history.md](../docs/spec/history.md) have the details.

## The problem, and how we knew

In the [long runs](long-runs.md), 81 seeds failed as `replay`, `purged` or `false-alarm`. We shrank about 60 of them, and printed each device's changes beside those of
a merge of the whole history. Another 19 had failed as `converge`, with one head and different records.

| Cause | What the owner saw | Scenario or test |
|---|---|---|
| A device had erased to a checkpoint that then stopped applying, and its late keep was not signed yet. Its next checkpoint showed the edits, and its header listed them as held | a false `disputed`, or a removed device's edit applied with no keep | `erased-then-cut-ahead-of-its-tip` |
| The same device signed a settle | a locked peer did not warn | `no-settle-before-a-late-keep` |
| A salvaged value was taken to replace any value that was gone from its snapshot, also one that a thief had purged | a synced password went into history without a conflict | `salvaged-after-a-thiefs-purge` |
| Of two snapshots' copies of a change, the first stayed | a purged password in a record's history | `purged-history-in-another-snapshot` |
| A purge named only live changes, and a device lacked the edit between | a purged password was shown | `TestPurgeDoesNotDependOnTheEditsBetween` |
| What a bare copy lacked counted as dead, once the copy was in a snapshot | the original arrived, and its password was missing | `TestOriginalFillsInWhatItsCopyLacked` |
| A bare copy was forgotten before its ancestors arrived | a replaced or purged password came back | `TestPurgedCopyLeavesNothingOfItsLateAncestors` |
| Salvaged values were worked out once, and not again after an edit | other records after a restart | `edit-beside-salvaged-values` |
| The holder of a checkpoint that made up for a hole had other holes, and a peer was gone | two devices differed for good | `made-up-for-beside-open-holes` |
| A bare copy went into a snapshot under the hash that it has while held, and its revision then came to apply | later edits missed it | `bare-copy-held-then-approved` |
| A snapshot kept one of two held revisions that carry a change, and the other came to apply. Found by reading | a value stayed held | `TestCheckpointsDoNotChangeWhatLiftedCopiesAmountTo` |
| A checkpoint that had given up an edit dropped it from one that had it, if it had not been salvaged | a held purge was missing; it could as well have been a password | `hole-made-up-for-by-its-edit` |
| With that cured, a checkpoint's author and its checker differed in which edits they still lacked | a false `disputed` | `checked-with-other-lacks` |

With the first four cured, 8 of the 81 seeds still failed one of the three checks. Two of those were a checkpoint written without a key, which is cured by waiting for it,
and three were [the check's own fault](changed-tests.md#history-in-the-trash).

## Wrong guesses

- We suspected the rule for giving up holes, which had needed four fixes. Only `made-up-for-beside-open-holes` and `hole-made-up-for-by-its-edit` are its own. Most came from the first, which has no hole in it.
  The earlier fixes to that rule that concerned two forms of one change were cases of hearsay, and the ranking of snapshots by what they lacked is gone, as is the rule that dropped held copies.
- We first kept, in each bare change, the keys that had been replaced in it. A property test failed on its 56th case: ancestors that were never handed over need the same.
- We then dropped spent hearsay and kept only its blows. That lost whether it had applied, and that it was a copy.

## Options

| Option | Why not |
|---|---|
| A checkpoint's header lists each edit that it lacks | A thief can make that list as long as he likes. It is in the snapshot, which has room |
| What a bare copy lacks is dead in every order | If the edit that replaced it is held, the field has no value at all |
| A snapshot keeps the keys of all dead writes | Every vault pays, purged records leave names, and snapshots of version 1 have none |
| A held bare copy keeps the ID that it states | A removed device could claim a purged change, and a later hand-over would bring that back |
| Let a checkpoint's header list what its snapshot applied, late edits too | No peer could use it, and each would write another to repair it |

Each change takes about 32 bytes more of memory (a record, 452 bytes for 420). On disk a vault pays only if it has had hearsay or holes: 28 bytes a blow, about 50 a hole, and an entry for each change with unknown writes. While a device has holes, each edit makes it merge its records anew.

## Finding such faults sooner

`sim --tangles` makes short scripts over one or two records, with removals, approvals and erased history in each. After the first four cures it failed
3 of 300 seeds, where the long runs had found such faults once in thousands. It showed eight more faults: the line of a salvaged value was followed through other keys, or was
spoilt by a new path, led into another record, or was lost when a held copy came; a purge missed the history of a twin, what a bare copy lacked, or a value accepted with it; and the edit that was dropped for having been given up. The cure for that one let a hole's history outlive a purge, which the next run showed.

Its runs, each on the code of its time, failed `replay` or `purged` in 5 of 7,000 seeds, 3 of 6,000, 3 of 9,000 and 5 of 8,000. Each of those was cured or traced to the check,
and the last run passed 5,000 of 5,000. That does not show that none is left. Two seeds failed `converge`, with devices at different heads, and were not traced.

`TestCheckpointsDoNotChangeWhatCopiesAmountTo` asks the same of `internal/records` alone, at 400 histories a second. It passed 20,000 once, and runs 500.

## Who writes a checkpoint that is due by size

Word from the last ten minutes used to be enough, so four devices that passed the threshold just after going offline wrote four checkpoints. The word must now
be from after the threshold. Devices that return in the same second can still each write one. That costs the pieces that have changed, and no wrong answer.

## What is left

- If a thief's purge has also broken a salvaged value's history, we cannot tell what that value had replaced. Older values of its key count as replaced, and stay in the record's history.
- A snapshot remembers two held revisions for a change. If a third carries it, and only that one comes to apply, the value stays held. No seed has shown this.
- No bug is planted in the rule that a settle waits for a late keep. Without that rule its scenario fails in 1 seed of 200, and the tests run 20.
