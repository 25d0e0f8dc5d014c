# A keeper whose date was ahead dropped a leaving mailbox, and kept a dead server listed

State: fixed

**Found by** a model tester, on the real programs with a shifted clock.

**How it showed.** After some seconds at a date ten days ahead, a mailbox that had just asked to leave was told that it might be stopped, with edits in it that were called left. A server that died at such a date stayed listed until then.

**Cause.** Both times were compared with the time of day.

**Fix.** At most an hour between two rounds counts towards a leaver's week, and a step back undoes the difference. A failure that is dated in the future is dated now.

**Not chosen.** Waiting for the leaver's own clock to agree. One that stopped registering would stay listed for ever.

**Tests.** `TestNoStepOfTheClockShortensALeaversWeek` and `TestAServerThatDiesWhileTheClockIsAheadIsForgottenAfterADay` failed before.

**Cost.** A leaver's week is longer by any time that the keeper is stopped, beyond an hour. `pool.json` gains one optional key.
