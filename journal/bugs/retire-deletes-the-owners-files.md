# `retire` and `purge --now` deleted files that were not the device's

State: fixed

**Found by** a model tester. A reading then found the same in `purge --now`, and in the list of attic files.

**How it showed.** In a folder that also had the owner's files, `attic-photos/`, `kept-receipts.txt` and `vault.db.bak` were deleted.

**Cause.** Names were matched by how they begin.

**Fix.** Whole names are matched, with their dates and endings, in `host/storage/names.go`. `retire` also deletes `git.notes`, which it had left.

**Cost.** A copy that some tool has made of a store's file, under another name, is left, and `retire` says that other files are.

**Test.** The story "the owner's files stay" of `TestRetiring`.
