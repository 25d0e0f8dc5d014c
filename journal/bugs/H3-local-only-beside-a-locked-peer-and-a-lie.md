# Edits stayed local-only beside a locked peer that used a false checkpoint

State: fixed

**Found by** the simulator: `--traitor checkpoints`, seed 2257. It showed once `settle` judged agreement with locks as they are.

**How it showed.** A lying device had been removed, and another had replaced its checkpoint. A locked peer used the replacement. Yet every older edit showed as local-only, still after nine days. Nothing was lost.

**Cause.** A peer that uses a false checkpoint is taken to have holes under it. A locked one cannot refute the lie, and keeps it beside a replacement that did without one of the liar's edits.

**Fix.** Such a peer has no holes from the lie if it also uses a sound checkpoint that supersedes it. What that one gave up is still not counted as synced.

**Test.** `locked-peer-uses-a-lie-beside-its-replacement`, which failed 20 of 20 seeds. 2,700 seeds of six kinds pass with the fix.

**Cost.** None.
