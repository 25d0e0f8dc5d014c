# Edits were held after a restore and a renewal

State: fixed

**Found by** a model tester's run under load, seed 945393223. After a clone, a restore and a restore with `renew`, devices held edits for which its checker knew no cause.

**Not traced in that run.** Its record is gone, and the seed now gives other events. One run of it held no edit without a cause. What follows is a way to the same end, found by reading and shown in the simulator.

**Cause.** A restored device counted as refilled by any peer, though only a sleeping one had its last edit. `renew` then went ahead with no question, and that edit was held when the sleeper woke.

**Fix.** The device [reads its own slot](../a-stored-standing-for-copies.md), which names that edit. It stays restored until it has the edit, or every peer has answered, and `renew` waits for that.
If no slot or statement names the edit, it is still held, as a thief's would be.

**Test.** The scenario `renewal-waits-for-a-sleepers-edit`.

**Cost.** If such an edit is lost for good and a peer stays away, the device is restored for seven days, or until the owner acknowledges the alarm.
