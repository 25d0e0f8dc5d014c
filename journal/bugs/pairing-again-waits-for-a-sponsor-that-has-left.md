# Pairing a folder again took 30 seconds more than it needed

State: fixed

**Found by** a model, from the time that a passing test took: 30 s in 47 of 48 runs.

**How it showed.** A folder was paired again by a device with no daemon. `invite` ended at once, and `join` half a minute later. Nothing was lost.

**Cause.** The two sides waited for different things. The sponsor stays until it holds the hand-over. The newcomer stayed until the sponsor held all that it had signed,
and that grew during the wait, here by a checkpoint. By then the sponsor had left.

**Fix.** The newcomer waits for the hand-over alone (`Contact.SponsorHoldsHandOver`). What it signs later travels like any revision.

**Not taken.** Having the sponsor stay longer: it cannot know what the newcomer will sign next.

**Test.** `TestAFolderThatBringsAnEditWithoutItsAttachmentIsPairedAgain`.
