# Devices that are all paired again doubt a sleeping peer

State: fixed

**Found by** a harness that takes one owner through a series of mishaps, in 3 runs of 35.

**How it showed.** Each device that was awake was removed and paired again, while another slept. All then exited 7 with the doubt `unopened`, until that one synced or was removed. Nothing was lacking.

**Cause.** A newcomer cannot open a sleeper's slot. It takes that for old news if another peer echoes its counter. Those echoes went with the removed keys.

**Fix.** A folder that is paired again carries over the counter of each peer whose frontier it held. A higher counter in the slot still raises the doubt. [A new machine](new-machines-doubt-a-sleeper.md) has nothing to carry over.

**Tests.** The scenario `devices-that-are-all-paired-again-doubt-a-sleeper` failed before. `devices-that-are-all-paired-again-doubt-a-new-slot` holds the safe side.
