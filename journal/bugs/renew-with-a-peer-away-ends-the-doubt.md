# A renewal while the peer is away ends a restored device's doubt

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A folder is put back while its only peer is away. After `renew --no-sync` it has no doubt, even once that peer is removed, and `backup --force` replaces a fuller file. If the peer is removed first, the doubt stays.

**Cause,** by a reading. `TakeAsCaughtUp` ends the wait and the new keys end the alarm. `KeepDoubt` stores nothing while there is a peer.

**Fix.** None was tried. Storing `lost` at the renewal would not do, since a later sync with the old peer must end the doubt. One idea: remember the peers that were awaited, and store `lost` if the last is removed unheard.

**Test.** `TestARenewalWithAPeerAwayKeepsTheDoubt`, expected to fail.

**Tried and undone.** Keeping the doubt until an awaited peer answers passed this bug's script. Four of the simulator's scenarios then failed with false alarms (`unrefilled`, `recovered-short`). Whether the alarms or the checker were wrong was not traced. The code is in `lab/trials/doubt-until-an-awaited-peer-answers.patch`.
