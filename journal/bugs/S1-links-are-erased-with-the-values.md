# A copy from a spoilt snapshot ended too few older values, or too many

State: fixed

**Found by** the simulator (`--thieves` 3329, `--tangles` 7102736), and a reading for the second row.

A device that has [erased too early](S1-after-erasing-too-early.md) copies its genuine values from the snapshot. A copy names its ancestors, since the edits between are gone.

| How it showed | Cause | Scenario |
|---|---|---|
| A replaced password was back, in a conflict with the current one | The thief had purged the change between the two | `link-purged-by-a-thief-for-six-weeks` |
| The same, with no purge of that record | The owner had changed the password more than ten times since, and a snapshot keeps ten | `link-forgotten-beside-a-thief` |
| A held password that the thief had purged was no longer listed | The copy named every absent ancestor, also one that only another field led to | `copy-ends-only-its-own-line` |

**Fix.** A device that merges a checkpoint itself notes the ID and the parents' IDs of each change that the snapshot leaves out (`records/lines.go`). A copy follows those lines, to any depth.
It names an absent ancestor only if the changes on the way may have written one of its keys. That rule holds for the copies of a hand-over too.

**Not taken.** Naming a field's whole history in every edit would cost every edit bytes, and undo takes an edit's parents for the values to bring back. Keeping the keys of forgotten changes would leave
hashes of a purged record's names outside the sealed data. Deducing the line, [as a hand-over does](W1-false-conflict-after-a-hand-over.md), would let a thief's purge of one value send it to the history.

**Limits.** A device that erased while locked has no lines, and neither has one that has since left out about 1,500 more changes. The link is then [deduced where that is safe](S1-a-locked-device-has-no-lines.md). Otherwise it is only in the attic, and `contested` asks for `undo --paper`.

**Cost.** Up to 64 KiB in the store for each checkpoint, and one more pass over the history allowance when one is written or checked. Time was not measured. Nothing that is sent has a new form.
