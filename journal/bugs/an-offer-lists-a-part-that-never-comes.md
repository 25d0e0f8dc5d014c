# An offer listed a part that never came, and held up the rest for good

State: fixed

**Found by** the simulator, in `sim --turns --seed 69`, once other changes had shifted its timing.

**How it showed.** Two devices that took turns still had different heads after 12 rounds.

**Cause.** A device's last check-in, as it left, listed a page of 18 kB that it had no time to upload. At its next turn the reader no longer needed that page, and the mailbox held all the others, so it wrote nothing. The reader kept asking for the page that was listed first.

**Fix.** If a peer has echoed the slot and still lacks revisions, the device writes its offer again, once for each connection. That needs no stored state, so it also follows a crash.

**Test.** `TestTurnsWithDevicesAwayOrLocked`, by that seed alone.

**Cost.** One more check-in, while a peer reads a deposit and stays behind.
