# A piece of an erased snapshot could leave the disk without passing through the attic

State: fixed

**Found by** the simulator's check `attic`, in 2 of 2,000 seeds of `--tangles` (23000155, 23001673). It came with the shedding of superseded snapshots, and was in no release.

**How it showed.** A device erased its old base, whose snapshot shared a piece with a removed device's checkpoint. The attic then had that snapshot without the piece, so the paper key could not have read it whole.

**Cause.** Erasing left out of the attic each piece that a stored checkpoint still named, since that one would bring it there later. A checkpoint that is shed never does.

**Fix.** Only a base's pieces are left for later, since a base is never shed (`dueForAttic`).

**Test.** The scenario `piece-shared-with-a-shed-snapshot` failed 2 seeds of 20, and now none.

**Cost.** Such a piece may be in the attic twice. Not measured.
