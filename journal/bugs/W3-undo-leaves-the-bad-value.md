# `undo` left the bad value, or dropped a good one

State: fixed

**Found by** three model testers (the core, the commands, the clients): `undo-keeps-the-bad-value`, `undo-leaves-path-empty`, `undo-settles-other-devices-conflict`, `undo-skips-purge-survivor`,
`undo-trashes-purge-survivor` and `undo-of-folder-move-swaps-records`. [The model](../record-commands.md) found the rest.

**How it showed.** If the edits included a record's creation, a bad value over another device's password stayed. A record came back as `mail (2)` although the same undo freed `mail`, and two records with one path changed places.
Undoing one value of three ended the conflict between the other two. The first edit of a record that had outlived a purge was taken for its creation.
Besides: a conflict that an edit had settled did not come back, undoing an edit made over a thief's value made his current, and undoing a second delete restored the record.

**Cause.** Undo went record by record against the state before it, followed one parent of one write, and replaced all current values. It knew a creation by the date that it wrote.

**Fix.** It plans every record first. For each key it finds what other edits wrote beneath the undone and held writes, and replaces only the undone ones. A record goes to the trash only if nothing of another edit's would be left.
A survivor's date has a flag of its own.

A record whose path another has taken for good still comes back as `PATH (2)`, and the command exits 0: to refuse would block the undoing of a thief's other edits.

**Tests.** Those from `TestUndoThatCoversACreationKeepsWhatOthersWrote` on, in `internal/records/undo_test.go`.

**Cost.** Not measured.
