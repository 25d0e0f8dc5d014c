# Devices pass the idle budget in the second hour after a sponsor has gone

State: open

**Found by** the simulator, after the [waits with no end](H4-waits-with-no-end.md) were ended.

**How it shows.** A sponsor goes offline as soon as it has paired a folder again. In the second hour after that, another device sends 130 to 490 messages, where 60 are allowed. Two hours later it is silent. No edit is at risk.

**Cause.** Probably the newcomer's hour of waiting for its sponsor ends there, and it catches up with the others. That is not confirmed. If so, the check may be what is wrong.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/chatter-after-a-gone-sponsor.txt`.
