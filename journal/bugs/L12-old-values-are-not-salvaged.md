# Old values were lost with a snapshot that had become unusable

State: fixed

**Found by** the simulator, where [a checkpoint outlives all who agreed to it](L12-a-checkpoint-outlives-all-who-agreed.md). It was not tried on the real programs.

**How it showed.** A device had some edits only through a snapshot, whose author was then removed. Their present values were held. The values that those had replaced were gone for good.

**Cause.** Only live writes were salvaged, and no snapshot kept a salvaged write once it had been replaced.

**Fix.** Old values are salvaged too, and held as their edits would have been, so `held accept` writes the history again. A salvaged value that is replaced stays in the history until a purge.
An old value replaces only the parents that it names itself. My first version also gave it the guessed parents of a present value, and so ended a conflict on a guess.

**Cost.** A false snapshot can put a value in a record's history in this way. It is never current unless the owner chooses it.

**Tests.** `old-values-outlive-all-who-agreed.txt` failed 5 seeds of 5 before. `TestAcceptingSalvagedValuesBringsTheirHistory` and `TestReplacedSalvagedValuesStayInTheHistoryUntilPurged`.
