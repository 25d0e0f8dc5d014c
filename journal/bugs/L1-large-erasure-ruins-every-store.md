# One large erasure made every store, and its backups, "damaged"

State: fixed

**Found by** a model tester (recovery): `large-erasure-ruins-every-store`.

**How it showed.** Three imports of 11,200 small attachments were purged while a tablet was away. Once it was removed, the other two devices erased
all that in one step. At their next start every command said that the store was damaged, `recover` too. A backup recovered into a store with the same fault.

**Cause.** The store notes, for each attic file, the attachment chunks that it keeps alive. That list grows with use, but was read by the decoder for
messages, which refuses a list of over 32,768. The list of files had the same bound. Past about 123,000 chunks the note would also have outgrown a backup's frame.

**Fix.** The note is read with no bound on its lists. Its bytes are as before, so ruined folders open with no repair. It describes files that a backup
does not hold, so it now stays out of backups, and a recovery deletes the one in an older backup. That one had also made a recovered device claim an attic.

**Not chosen.** Splitting the note over several keys. Ruined folders need the unbounded reading anyway, nothing else bounds a value in the store, and a
migration at each start would have failed on a full or read-only disk.

**Tests.** `TestAStoreOpensAfterAnErasureOfAnySize` (32,769 and 130,000 chunks), `TestARecoveryDropsTheNotesOfAnotherDevicesAttic`, and
`TestAFolderThatALargeErasureRuinedOpensWhole`, which adds the long note, byte for byte, to a small folder that 49c67af wrote. A real ruined folder is too large
to keep. Once, by hand, 49c67af's programs ruined two folders, a backup and a folder recovered from that backup, and all four gave the password again.

**Cost.** None measured. Backups are smaller by the note.
