# The simulator's `silence` counts the calls that follow a late confirmation

State: fixed

**Found by** the simulator, in default seed 5212. The fault is the check's. Nothing is lost, and the real programs were not tried.

**How it shows.** One device sends 120 to 600 messages in the idle hour.

**Cause,** by a trace. `idle` waits an hour for retries to die down, and then counts. Under `confirms any` the owner may take just that hour to confirm a removal, and that device then erases.
For 20 minutes after any such change it calls a peer that has had a running copy, since one copy's answer does not speak for the other. That is meant, and it ends on time.

Shrunk, the script fails 5 seeds of 20. It fails none with three hours more before `idle`, and none if the owner never confirms.

**Fix.** `idle` begins to count only half an hour after the last confirmation that would fall near its hour. The hour and its budget are unchanged.

**Test.** The scenario `late-confirmation-in-the-idle-hour`, which was expected to fail.
