# A peer that lagged was looked for on servers that it did not use

State: fixed

**Found by** model testers: `W2-key-roll-strands-peer` and `W2-leaving-publisher-strands-peers` (servers), `S2-removed-phone-leads-peer-off-servers` (guards),
and a model's reading of the limits, `H5-restored-to-before-new-servers` (F11). A reading during the fix found the edition that a peer takes without saying so.

**How it showed.** Two devices on honest, running servers never met again, and the one that lagged showed an old password while `sync` exited 0.

**Cause.** The set of earlier places came from four guesses at where a peer is, and each could be wrong.
- Editions were ordered by serial, but a new key's edition may have any serial.
- A replaced list was kept in the edition that its act pinned, and its later editions were forgotten.
- Only three earlier lists were kept, whichever the peer was on.
- A peer was taken to be exactly where it last said. It may have fetched a later edition since, or have been restored to an earlier list.

**Fix.** One rule, in `replica/whereabouts.go`: the list and edition that a peer last stated stay in use however many came after, and so do the latest few.
A serial only names an edition. One that is not kept counts as the oldest, and is asked for even if it is lower. The editions of earlier acts stay in the store,
so an act that is in force again, once its successor turns out to be a thief's, also resumes at its last edition (by reading; no test).
The six-hourly visit home now takes in the mailboxes of the three previous lists. Their answers do not count as having reached anyone.

**Mistakes in the first fix,** which 100 seeds of each scenario showed and the one seed of the test suite did not. The older lists were picked once, so a peer whose
late statement moved it to one that had been left out was stranded after all; the map is now drawn again. And nothing ended a visit, so old mailboxes
stayed open until something else happened; they are now left after 15 s.

**Not taken.** Putting the number of handovers in the statement's serial would order editions exactly, but a device on the earlier release would ask for that number for ever.
Keeping every unconfirmed list open would let a thief make a device hold any number of connections.

**What remains.** A device that is restored to an earlier list waits for the next visit, up to six hours, and is not found if that list is more than three back or its
mailboxes are gone. Two keys that sign the same serial look like one edition until the next.

**Tests.** `TestANewKeysEditionWithALowerSerialReachesAPeer`, `TestAPeerIsLookedForOnTheLastEditionOfAListThatWasReplaced`,
`TestAPeerIsLookedForOnAnEditionThatItTookWithoutSayingSo`, and the scenarios `many-lists-while-a-peer-sleeps` and `restored-to-an-earlier-list`. Each failed before the fix.

**Cost.** A vault that has changed its list connects to up to nine earlier mailboxes every six hours, with no end, so their operators still see its addresses.
A `sync` that makes the visit waits a moment for dead ones. Neither was measured. A vault that never changed its list pays nothing.
The stored editions gain a field, which the earlier release's decoder skips. Nothing changes on the wire.
