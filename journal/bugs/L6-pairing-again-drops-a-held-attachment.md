# Pairing a folder again deleted the only copy of a held attachment

State: fixed

Found by a model tester (the core under load).

**How it showed.** A phone's edit reached a peer without its attachment, and was held after the phone's removal. The phone was paired again. `join` said that it brought nothing, the file was gone from its store,
and `held accept` failed on every device.

The same tester lost a synced file that way after a recovery: the first folder to be paired again brought the edit without the file, and the two that had the file then deleted it.

**Cause.** With no device to fetch from, a checkpoint had left the held chunks out. The hand-over made no copy, since the vault had the edit, and then dropped the chunks, which nothing named.

**Fix.** In the hand-over's transaction, an edit with no changes names those of the old store's chunks that the records have and the history does not. Peers fetch them like any edit's, and until one has, that edit is local-only.
Keeping the chunks aside until a checkpoint names them again would have needed its own rules for when they go and how they count.

**Test.** The scenario `rejoin-brings-a-held-attachment.txt`.

**Cost.** One small edit for each 2,048 such chunks. Its body has no new form.
