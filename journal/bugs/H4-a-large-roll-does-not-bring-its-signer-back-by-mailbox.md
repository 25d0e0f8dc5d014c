# In a vault that has had some 400 devices, a removed one cannot come back by mailbox alone

State: fixed

**Found by** a trial in the simulator, with 430 renewals, while [the roll](../the-roll.md) was built.

**How it shows.** A thief has removed the laptop, and the owner runs `devices remove --paper` on it. A peer that it meets only by mailbox goes on taking it for removed. Nothing is lost, and the peer has its alarm.
Over a relay it works, and so does the same command on a device that is still paired there.

**Cause.** A roll takes about 110 bytes for each device that the vault has had, renewals included, and a slot's head has 48 KiB for it. A larger one goes as an answer to a dismissal, but nobody fetches the replies of a removed device.

**Fix.** A device answers a removed writer whose head has a removal by the paper key that it lacks, and fetches that writer's reply, which is the roll.

**Test.** The scenario `large-roll-comes-by-mailbox`, which failed before.

**Cost.** One more request for each new head of a removed device, and two more turns.
