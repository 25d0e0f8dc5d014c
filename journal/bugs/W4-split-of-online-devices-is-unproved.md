# A mailbox that shows online devices different boxes is not found out

State: open

**Found by** a reading of the documented limits.

**How it shows.** While all devices are online, edits go by relay and arrive. A mailbox that would show each its own history is never caught, and stays in use. It is caught once it has hidden a deposit from a device that was away.

**Cause.** The proof is two receipts that contradict each other. To save traffic, devices that hear each other deposit nothing, so the mailbox is not asked to sign anything that differs.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/mailbox-splits-online.txt`.
