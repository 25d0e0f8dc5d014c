# `purge --now` ended later purges, and not the ones so far

State: fixed

**Found by** model testers (core, command line, recovery): `purge-now-makes-later-purges-final`, `purge-after-purge-now-cannot-be-undone` and `purge-now-is-not-final`.
Another (operator's tools) found `purge-now-after-upgrade-is-not-final`. A reading found that a purge which arrived while the command asked became final too.

**How it showed.** After one `purge --now`, the next purge of any older record could not be undone, though the command promised 30 days. While a peer was away, or once a later
device was upgraded, `undo --paper` still brought the final record back.

**Cause.** Finality was a position in the log, and everything up to it was kept out of the attic. That included the only copy of the records that were alive. The undo did not look at the
position, and neither did the erasing of seals.

**Fix.** A line is drawn under a set of revisions, and only where a snapshot has the living records: see [bringing-records-back.md](../bringing-records-back.md). Reading and erasing both
go by it. The position that 49c67af stored is read as the set of the last checkpoint before it. Files are deleted durably. The command refuses if an edit came while it asked.

**Not chosen.** Erasing at once although a peer is away. Erasing cannot be undone if a removal turns up, and the purge itself may be on no other disk. So the bytes wait as they do for
any purge, and the command now says so. Refusing until a checkpoint can be written: a full phone might never write one.

**Tests.** `TestMakingPurgesFinalSparesLaterOnes`, `TestAFinalPurgeStaysFinalWhenLaterSealsCome`, `TestAPurgeThatComesWhileTheOwnerIsAskedIsNotMadeFinal` and
`TestPurgesThatRelease040MadeFinalSpareLaterOnes`, each seen to fail before. `TestEachPurgeGivesBackItsRecordOnce` opens every stored value and attic file with all the keys, and looks for the final values.

**What is left.** Final bytes can reach the attic, where the undo passes over them, inside a peer's snapshot that is this device's only copy of other edits, or inside a later seal that
also has new edits. A locked device cannot take either apart.

**Cost.** A new key, `final purges`, in the store, and a new kind of entry in attic files. Nothing that is signed or sent changes. `ForgetPurged` needs the vault unlocked, unless it has no edit
outside its checkpoint. A device does not erase to a checkpoint that straddles its line, and waits for the one that merges it.
