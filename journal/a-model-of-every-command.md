# A model of every command

**Decision.** `lab/edits` runs random scripts of the commands that change records, on three devices, and judges each step by a model that imports nothing of the product.

## The problem

The simulator saw none of the faults in [what an edit has seen](what-an-edit-has-seen.md). It runs no `undo`, restore from the trash or `purge --now`, and its model calls the product's merge.

## The model

Each write lists the writes that it saw. A device knows a set of commands. From those alone follow the values that must be current, held, in the history and export, or gone.
What the model cannot say is compared instead: between devices, before and after a checkpoint, restart, backup or move, with the same script less its checkpoints, and between doing a thing once and twice.

## The ways

Times are from a busy machine, for one core.

| Way | Result |
|---|---|
| Every seed on whole replicas | 0.7 s a seed, mostly letters and admissions. 100,000 would take 19 hours |
| **Most on the merge and its snapshots alone**, every 40th on replicas | About 0.02 s for a bare seed. The default 300, with the fixed scripts, take 10 to 13 s, and once 21 s under heavy load |
| Excuse open bugs in the model | Not built: an excuse outlives its bug |
| **Leave out the steps that lead into one** | `open_test.go` has each rule beside its bug's name, and `-open` turns them off |

## On release 0.6.0

76 of the default 300 seeds fail. Shrunk scripts from the first 1,000 show these known bugs, and `TestWhatAnEditHasSeen` has a script for each:

- A purge, or a purge of the history, erases old values that it never saw. So it does a replaced value that is held later.
- A purge of the history revives a replaced password or a purged record, and beats a delete.
- Undo takes an equal value for its own.
- Two acceptances of one write conflict with its successor.
- An export omits a replaced held value.

## On the fixed merge

This was the first state. The steps that it left out [are now taken](copies-share-their-originals-fate.md), and `-open` is gone.

It found four faults that are now fixed: [two in the export](bugs/export-omits-old-values-that-history-lists.md), [a purge after a move](bugs/a-purge-accepted-after-a-move-erases-an-unseen-old-value.md), and [a lost password](bugs/accepting-a-purge-of-the-history-erases-a-present-value.md) that the same script does not lose on 0.6.0.
The others are open, each with its script in `TestKnownBugs`.

**A long run does not pass yet.** Of about 44,700 seeds, one in 200 on replicas, [nine failed](bugs/rare-scripts-that-the-model-rejects.md), of which one is fixed. Nobody has run 100,000.

**The default run passes only because it leaves out:**

- an acceptance or other copy that crosses a purge; accepting values that a purge has seen; and accepting reserves twice, beside held values, or for a removed field;
- a removal that holds an acceptance, or the removal of a field whose history another device purged;
- a move after a restore and a purge of one record, with a held or late edit to a record that was ever deleted, with a late equal value, or before all have heard of a purge, acceptance or discard;
- undo after two acceptances, or after a discard and a purge of the history;
- the comparison without checkpoints, once undo was tried in a record that had been deleted.

**It does not cover** `undo --paper`, so `purge --now` is judged only as a purge; erasing from disks; `undo --device` or `--since`; dates, authors and the log; folders; saves from an older version;
Unicode; twins that part; the undo of an acceptance, or of a creation that others have built on; or whether an undo leaves a once-deleted record in the trash.
The export is read as entries, before it is written as JSON. All devices meet after a removal, a recovery or a move. The model is told which side of a conflict an undo shows.

## Wrong guesses

- I took a choice of `kept` for a plain edit. It is a restore, and spares the values from a purge.
- I let a purge see values that another purge had already erased there.
- I first let each acceptance of a reserve be a new write, as the product does. A move, which makes them one, showed that the model was excusing a bug.
- One test of the export passed without its fix, since the model does not require a reserved old value. Now whatever the history lists must be exported.
