# Accepting held edits replaced the wrong values, at a quadratic cost

State: fixed

**Found by** three model testers: `accepted-purge-erases-newer-password` (leads), `held-accept-revives-replaced-password` (the core) and `accepting-held-edits-is-quadratic` (large vaults).

**How it showed.** Accepting an old purge erased a password that the owner had saved since. On a path that two devices had created, accepting everything left a conflict with a
password that the phone had itself replaced. Accepting 2,000 edits of one field wrote 80 MB, and 6,200 could not be accepted at all.

**Cause.** An acceptance was recognised by its looks: any change that named a held one and repeated one of its values. The owner's `set` repeated a held date, so
the purge named that whole change. Each twin was accepted by itself, so a chain that crossed twins was cut. Each acceptance named those of all its held ancestors.

**Fix.** An acceptance carries a flag, has one write, and has the held change as its last parent. A family is accepted together, by one walk that visits each held write once and names only
the nearest acceptances. A purge goes first, so what it erases is not written again, and it names acceptances only. It used to erase the owner's later history too; now it erases only up to the last acceptance that it kills.
With the flag, a chain also survives a checkpoint between two acceptances, which used to leave a false conflict.

Whether a `set` ended a held value of its field depended on whether the record needed its path or date from the same held change. It no longer does: see [shared parents](L8-save-overwrites-an-unseen-value.md).

**Tests.** `TestAHeldPurgeSparesWhatTheOwnerSavedSince`, `TestAcceptingAHeldTwinIsLikeSyncing`, `TestAcceptingOneValueOfAHeldTwinMakesNoSecondRecord`, `TestAcceptedTwinIsNotShownOverALaterValue`,
`TestAcceptingAcrossACheckpointMakesNoConflict`, `TestAcceptingCostsInProportionToTheEdits`.

**Changed tests.** Four planted bugs follow the moved code: "accepting overwrites", "accepted purge leaves accepted values as history", "purge names only live changes" and "purge misses a held twin".

**Cost.** One flag, which 49c67af keeps and ignores. An acceptance by that release has none, so a later edit of the same chain that is accepted after the upgrade conflicts with it. The case's store stays at 2 MB.
