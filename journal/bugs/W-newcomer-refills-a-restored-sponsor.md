# A restored device took a newcomer for its refill

State: fixed

**Found by** a model tester, as a lead. It repeated on the real programs, and a control that paired nobody passed.

**How it showed.** A laptop's folder was put back while the phone, which had the newer password, was away. The laptop paired a tablet. Its `status` then stopped saying
that it was restored, although the alarm stood and its `sync` still exited 7. That state is what makes `export` warn, and holds back `renew`, keeps and checkpoints.
The tablet's `sync` exited 0 with the old password.

**Cause.** Any peer that echoed a new statement and had nothing more ended the state. A newcomer has only what its sponsor gave it.

**Fix.** A restored device notes whom it pairs. Those, and the devices that they admit, do not refill it. The state ends by another peer, or when none is left, as after the phone's removal.
A newcomer's `sync` says that it is behind while its sponsor is restored and no other peer has answered it.

**Not chosen.** Refusing to pair until the refill: an owner whose other device is away could add none.

A device that is [paired before the restore is noticed](W-a-newcomer-from-before-the-alarm-refills.md) has a fix of its own.

**A second fix.** `renew --keep-old` ended the state too, since new keys began with a clean one, and `sync` then exited 0 with the old password. The state now carries over, until a peer answers the new keys. The old keys count as a peer until they are removed.
`TestARenewalThatKeepsTheOldKeysIsNoRefill` failed before.

**A regression of the first fix,** found by a model tester (the fixes): `holder-paired-again-cannot-refill`. A peer's folder that was paired again counted as a newcomer, so the laptop stayed restored
with everything back, and waited for keys that nobody had. A folder that was such a peer's is no longer noted. `TestAPeersFolderThatIsPairedAgainRefillsItsRestoredSponsor` failed before;
`TestOnlyAnEarlierPeersFolderRefillsWhenPairedAgain` guards the other side. Pairing a newcomer's folder again takes 30 s while the sponsor is restored.

**Tests.** `TestANewcomerDoesNotRefillItsRestoredSponsor`, `TestANewcomerIsBehindUntilItsRestoredSponsorHasNobodyToWaitFor`. Both failed without the note.

**Cost.** The laptop stays restored, and so vouches for no edit, until an earlier peer answers it or all are removed, even if the tablet has met one. One more optional key in the stored state, 163.
