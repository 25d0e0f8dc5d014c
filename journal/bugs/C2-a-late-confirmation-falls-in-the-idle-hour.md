# The simulator's `silence` counts the calls that follow a late confirmation

State: open

**Found by** the simulator, in default seed 5212. The fault is the check's. Nothing is lost, and the real programs were not tried.

**How it shows.** One device sends 120 to 600 messages in the idle hour.

**Cause,** by a trace. `idle` waits an hour for retries to die down, and then counts. Under `confirms any` the owner may take just that hour to confirm a removal, and that device then erases.
For 20 minutes after any such change it calls a peer that has had a running copy, since one copy's answer does not speak for the other. That is meant, and it ends on time.

Shrunk, the script fails 5 seeds of 20. It fails none with three hours more before `idle`, and none if the owner never confirms.

**Not done.** `idle` could start its wait again when the owner confirms. That would loosen a check, and there was no time to sweep it. Until then a sweep can fail in this way.

**Test.** `lab/sim/known/late-confirmation-in-the-idle-hour.txt`.
