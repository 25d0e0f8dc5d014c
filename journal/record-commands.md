# Fixing the record commands without changing the merge

**Decision.** Which writes are dead is as it was at 49c67af. The fixes are in what the commands draft and in what is shown, with three flags that that release keeps and ignores.

Devices check each other's checkpoints by a digest of the live writes. Any new rule of death would have two honest releases raise `disputed` against each other, and could change what an old folder shows.
The price is that a draft must work round the one awkward rule, that a dead held write passes its blow on.

Most of the bugs had one of three causes, and each now has one place:

| Cause | Place |
|---|---|
| A change's writes share its parents | `emit` splits the change |
| A held write that dies takes another twin's value | `spill` |
| A change's purpose was guessed from its looks | flags: acceptance, a survivor's date, after a purge |

A restore that crosses a purge was fixed later in the same way, with [reserves](restores-and-purges.md).

## The model

`TestCommandsDoWhatTheGuideSays` plays 60 commands on three devices, one of which is removed, with checkpoints, imports and open editors. It compares what is shown before and after each: nothing goes that the owner did not replace,
`get` gives what `set` saved, undo restores the records, a discard changes none, a purge changes no other, accepting everything is like syncing, and rivals and held values are named. A failure is cut down to the steps that matter.

Its [checks of undo](bugs/W3-undo-does-not-check-its-result.md) were later made exact.

It runs 100 seeds; `-model-seeds` gives more. It has no copies, holes or attachments, which `hearsay_test.go` and the simulator cover.

On code that passed all 18 cases it found two more old bugs ([a survivor's history, and a path that settled a field](bugs/W3-survivor-of-a-purge-has-no-history.md)), and about eight faults of the new undo and of spares, which were [taken out again](bugs/L8-emptied-trash-wipes-a-restored-record.md).
Several showed in fewer than 1 of 500 seeds. It was run on 6,000 seeds. It missed two that the simulator found, both purged values that stayed: it does not check that a concurrent purge erases.

## A second reading of the changed tests

A model that had not written these fixes found that nothing caught the planted bug "accepted purge leaves accepted values as history" any more. `TestAcceptedPurgeErasesWhatWasAcceptedBeforeIt` accepted a value and
its purge in one call, and since the fixes such a value is never written again, so the test passed whatever the purge erased. It now also accepts the value first and the purge in a second call, and fails with the bug planted.

## Fine points

- `log --since` names an edit that counts as earlier but may be later: one that arrived before that time and is stamped after it, or that this device made after one of the last 16 times that its clock stepped back. Another device's times are corrected if `status` says that its clock is off.
- In `edit`, a pasted key whose last line is `-----END ...-----` gets its final line end.
- Git gets the host's login if it names no repository, and among equals the one that it stored. After a refused web password, no other record outside `git/` is tried.
- A lost attachment that `attachment rm` has removed stays in the record's history, and still arrives if some device turns out to have it.
- If an attachment that you add does not fit on the disk, the save fails and nothing is lost. On Linux its space comes back at once. Elsewhere the vault uses that space for later saves, and gives it back when it next erases old history.
