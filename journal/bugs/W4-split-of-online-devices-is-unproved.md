# A mailbox that shows online devices different boxes is not found out

State: fixed

**Found by** a reading of the documented limits.

**How it shows.** While all devices are online, edits go by relay and arrive. A mailbox that would show each its own history is never caught, and stays in use. It is caught once it has hidden a deposit from a device that was away.

**Cause.** The proof is two receipts that contradict each other. To save traffic, devices that hear each other deposit nothing, so the mailbox is not asked to sign anything that differs.

**Fix.** Devices already rewrite their slots at each beacon, and already passed their receipts round a ring when a slot was first written. They now do so whenever they rewrite one that is over an hour old.
So a mailbox that goes on showing two boxes signs a contradiction within six hours.

**Left.** A lie that ends before then, or is only silence, leaves no signature to prove it with.

**Test.** The scenario `mailbox-splits-online`.

**Cost.** One letter with three receipts from each device at a beacon, or at a wake after over an hour. Not measured.
