# Copies share the fate of their originals

**Decision.** Every copy leads back to a first write. It is outdated if that was replaced, and void if that was purged. A move carries reserves, purges and what was settled as they are.

## The problem

[The model](a-model-of-every-command.md) passed only by leaving out the steps that led into ten bugs. In each, something that carried a value along did not wholly stand for it: an acceptance, a reserve, or what a follower brings.
As [before](what-an-edit-has-seen.md), no fix may change which writes are dead, or 0.6.0 would dispute our checkpoints.

## The ways

Only those in bold were built.

| For | Way | Result |
|---|---|---|
| A copy that crosses a purge | Kill it in the merge | Another digest |
| | Hide it | A purged secret would stay on every disk, where nobody can purge it |
| | Hide it, and purge it at once | An honest device would confirm a thief's purge |
| | **Hide it, and purge it once all have agreed** | 0.6.0 shows it until then |
| Knowing of the purge after a checkpoint | A list at every purge | Every purged record leaves a hash of its path |
| | **A list only beside a held value** | [A narrow case](bugs/a-copied-value-outlives-a-purge-that-saw-its-original.md) was left, so [stubs](a-purge-leaves-stubs.md) took its place |
| What was settled before a move | Each author's last number | Loses a restored disk's edits |
| | **Tickets from the stored purges** | Needs no new trust, and 0.6.0 ignores them |

## Wrong guesses

With no step left out, the first version failed 25 of 3,000 seeds.

- I followed any parent back to its first write. A parent may be the copy of another key, so a password was outdated by an edit that had not seen it.
- I counted every dead copy as replaced, also one that only a second copy had ended.
- I voided an acceptance whenever a purge of the history had erased its original. If the successor is held, that ends the only password.
- A follower's purge of the history named a held write and spared its acceptance. In the new vault those are one, and the password went.
- I let a purge of the record void what an earlier purge of the history had listed. That ended an acceptance which had only crossed a discard.
- Model testers then found three losses on the real programs, which the model had passed: [a thief's purge](bugs/a-move-drops-a-removal-that-the-mover-had-not-heard-of.md), [an erased purge](bugs/a-follower-offers-a-purge-that-the-mover-had.md) and [a crossed discard](bugs/a-follower-drops-its-accepted-password.md).

## Changes to the model

- A purged old value is not offered again when its edit is held. The product had come to do so after the model was written.
- An acceptance that crosses a discard and a purge of the history stays in the history once it is replaced.
- An undo that leaves a path as it is writes none.
- What a follower has accepted is held after a move, in spite of a discard.
