# A newcomer misses a doubt that its sponsor gets later

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A folder is put back, and its only peer is dead. The owner pairs a new device, then removes the dead one. The sponsor has the doubt `lost`, but the newcomer has none, and its `backup --force` replaces a fuller file. If the removal comes first, both have it.

**Cause,** by a reading. A sponsor hands on `lost` only in its reply to the pairing, when this one still awaits a refill.

**Fix.** None was tried. One idea: a mark in the sponsor's statements, which changes what every peer parses.

**Test.** `TestANewcomerHasItsSponsorsLaterDoubt`, expected to fail.

**Tried and undone.** Keeping the doubt until an awaited peer answers passed this bug's script. Four of the simulator's scenarios then failed with false alarms (`unrefilled`, `recovered-short`). Whether the alarms or the checker were wrong was not traced. The code is in `lab/trials/doubt-until-an-awaited-peer-answers.patch`.
