# A later seal of version 1 took a value that was purged with `--now` to the attic

State: fixed

**Found by** a reading of the [fix for snapshots](L5-final-bytes-reach-the-attic.md). A test of the replica then reproduced it; the real programs have not been tried.

**How it showed.** A record from version 1 is purged with `--now`. Another device is upgraded afterwards, and has an edit of version 1 that this one lacked. When this device erased that seal, all of it went to the attic,
where the paper key opened the purged value for 30 days. A reading for the same mistake found that pairing a folder again put a peer's snapshot there untrimmed.

**Cause.** Each upgraded device seals all the history that it has. A seal stayed out of the attic only if it had nothing new, since it may be the only copy of the new edit.

**Fix** (`final_seals.go`). Such a seal goes there in pieces: each edit from above the line by itself, and each new snapshot trimmed. An edit that is too old for the line's summary to name counts as under it, unless hashes show otherwise;
a merge would hold it for good, and `undo --paper` brings back no held value. A locked device waits only if there is a snapshot to trim. Pairing again trims as erasing does.

**Wrong at first.** Two seals with one snapshot put its pieces in the attic twice, and `undo --paper` then found nothing in it.

**What is left.** A seal whose snapshot this device cannot read goes to the attic whole, since it may be the last copy.

**Tests.** `TestALaterSealTakesNothingFinalToTheAttic` and `TestPairingAgainTakesNothingFinalToTheAtticInAPeersSnapshot`.

**Changed tests.** The first was expected to fail. It now also has a snapshot and a locked device, and undoes a later purge of the new edit.

**Cost.** That wait. The device cannot take such a seal back whole if the checkpoint turns out to be spoilt; its signer can. A new kind of entry in the attic. Not measured.
