# A nearly full mailbox refused a single password

State: fixed

**Found by** a model tester.

**How it showed.** With a tenth of its disk free, a mailbox passed no edit between devices that took turns.

**Cause.** `usage.room` left no room for parts, and every edit is a part.

**Fix.** A check-in that brings only small parts may use the room that is kept for heads, up to 128 KiB for its box.

**What failed.** That alone passed one edit on a disk of 200 MB, and then none. The first guess was the new box that a removal makes, which such a mailbox refuses; but the vault goes on through its first box. The cause was Pebble's claim of 18 MB for each new log, which took the disk past the second threshold. A log now claims nothing that would cut into the reserve.

Small at first meant 32 KiB. The earlier case `H2-refused-deposit-stops-other-holders` expects such a mailbox to refuse a note of 9 kB, and so could not be set up.
The bound is now 4 KiB, which is enough for a login, and takes less of the room that every vault's heads need. A longer edit waits for room or another path, as before.

**Test.** `TestANearlyFullMailboxStillTakesEdits`, `TestANewLogDoesNotClaimTheRoomThatIsKeptForEdits`. `TestAVaultKeepsANearlyFullMailboxAfterARemoval` holds what the wrong guess doubted.

**Cost.** The room between the two thresholds can fill sooner.
