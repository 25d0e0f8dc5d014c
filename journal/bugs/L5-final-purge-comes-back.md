# A final purge came back from a backup, after pairing again, or after an upgrade

State: fixed

**Found by** a model tester (the fixes to purges and the store): `final-purge-comes-back`. It also saw the same after a `purge --now` by 49c67af with a peer away.

**Cause.** While a peer is away, only the line keeps the undo from the final history. Backups and pairing again kept that history, or fetched it anew, and dropped the line on purpose: a backup has no floor,
and the vault may never have the revisions that the line names. The position that 49c67af stored was read as the last checkpoint before it, but that release writes the purge's checkpoint just after.

**Fix.** The line goes along, and gets a new floor. A recovery merges the history under the line for that. Pairing again takes the earlier store's records, and counts only as much of the line as the vault has.
The old position becomes a line in the same way at the first unlock. Until then a checkpoint with exactly the edits before it stands in.

**Tests.** `TestAFinalPurgeStaysFinalInABackup`, `TestAFinalPurgeStaysFinalInAFolderThatIsPairedAgain` and `TestAPurgeThatRelease040MadeFinalBeforeItsCheckpointStaysFinal`, each seen to fail before.
The last was also run by hand on folders that 49c67af's programs wrote. `TestALineAboveWhatTheVaultHasHindersNothing` guards the reason for which the line had been dropped.

**Fixed later.** The line was dropped if an edit could not be read when its floor was made. It now stays, and lists such edits as not final, as `purge --now` does.
`TestAPurgeStaysFinalIfAnEditCannotBeReadWhenItsLineIsRedrawn` showed it with a line of 49c67af's. A recovery runs the same code, but has every key that was granted to the paper key, and a new pairing never dropped the line for this.
The line is still dropped if a seal of version 1 cannot be read.

**What is left.** Each of these errs towards keeping a record. A backup from before `purge --now` knows nothing of it. A line of 49c67af's with no
checkpoint on it is lost if the device erases before its first unlock. A purge that had reached no peer when the folder was paired again is handed over as a new edit, and may count as a later purge.

**Cost.** A backup has one more key. A recovery or a new pairing may write one more snapshot to the attic.
