# `undo --paper` missed records, mixed them, or gave back a thief's values

State: fixed

**Found by** model testers (core, command line, recovery, and the one that followed leads): `undo-paper-misses-a-taken-path`, `undo-paper-misses-reused-path`,
`undo-purge-of-path-used-again`, `undo-paper-returns-only-the-remnant`, `undo-purge-brings-back-older-password`, `undo-paper-since-brings-the-bad-value`,
`undo-paper-since-returns-thiefs-values`, `damaged-attic-file-blocks-undo` and `pairing-again-drops-the-attic`. A reading found that a thief could block the
undo by importing a likeness of the record, and that a folder which was paired again lost the history that it had not erased yet.

**How it showed.** Purge `bank`, save a new `bank`, and there was "no purged record", or the old username came back with the new password. A record came back again at each
run, as `bank~ID`. With `--since`, every purge but the first gave the thief's value. One flipped bit in any attic file stopped them all.

**Cause.** The undo merged the whole past with the purges left out, once from each checkpoint, and kept the last version of each record ID. But a purge frees a record's
path, family and ID, so records of different times became twins or rivals. Later checkpoints brought back the edits that `--since` had left out. Import's test for duplicates
then decided what had come back before.

**Fix.** [bringing-records-back.md](../bringing-records-back.md) has the design. A record is built from the changes that its purge names. It is written again change by change,
so old attachments and conflicts come back too, which they never had. A keyed mark says that it has come back. Damaged files are named and passed over. Pairing again carries
the attic's notes and chunks, and adds a file of the unerased history.

**Wrong guesses,** all found by the property test. A write was taken as dead if anything had replaced it, so an edit concurrent with the purge settled the record's conflicts, or left
it in the trash. `--since` offered the thief's version of a record that an earlier `--since` had put right. The search for overwritten values stopped at the first change that the purge named.

**Tests.** `TestEachPurgeGivesBackItsRecordOnce` (three devices against a plain model; `KEYSTEAD_PURGE_SEEDS` runs more seeds), `TestADamagedAtticFileSpoilsNoOther`,
`TestALikenessDoesNotStandInForAPurgedRecord`, the two `TestAFolderThatIsPairedAgain...`, and `TestAnAtticOfRelease040GivesBackItsRecordsOnce` on a folder that 49c67af wrote.
All but the first were seen to fail on the old code. The first uses the new interface.

**Changed tests.** The simulator's `recoverable` asked whether a value was shown or held in some merge of the past. It now asks whether `undo --paper` would bring it back or
`history` lists it, so that the owner can really get at it. `FuzzAttic` required that a foreign file leaves the number of records alone, and now that it brings nothing back. The planted fault "bodies not in the attic" moved with its line.
A second model read the change to `recoverable`, and asked that a live record's history count only after a false checkpoint. It now counts only on a survivor whose own records rest on one that covers the value.

**Cost.** Pairing again writes one more file, as large as the old store's records and history. A record that 49c67af brought back has no mark: if it has been edited since, it is offered
once more, as `PATH (2)`. Speed was not measured.
