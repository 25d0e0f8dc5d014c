# A device that was paired before a restore was noticed passed for the refill

State: fixed

**Found by** a reading of [the fix for newcomers](W-newcomer-refills-a-restored-sponsor.md), and then shown in the simulator.

**How it showed.** A laptop's whole disk is put back while the phone, which has a newer edit, is away. Out of reach of its mailboxes, the laptop pairs a tablet. It then finds its own later deposit and raises `restored`.
The tablet's answer ended the state at once, although the laptop still lacked the edit. A folder that is put back alone is noticed at opening, before any pairing.

**Cause.** Newcomers were noted only while the device knew that it was restored. Its store did not show whether an admission was signed before the copy was made, or after it was put back.

**Fix** (`latepaired.go`). A device stores how far its log went when it last read its mailboxes and found no sign of a restore. A device that it paired after that, or that descends from one, refills it only if one of these holds:

- It has a statement or a revision of this device's which this one has forgotten.
- An earlier peer has stored its admission, and has nothing more for this device.
- Its folder was an earlier peer's, or there is no earlier peer.

No clock is read.

**Not taken,** by reasoning:

- Distrusting each device that this one paired. In a vault of two that leaves no source, and the state would end with no refill at all.
- Comparing the admission's date with that of the lost statement, which rests on the clock of a machine that has just been restored.

**Tried.** Distrusting all whose admission no earlier peer has confirmed. Beside one dead phone a true refill then never counted. Each of the three scenarios `refilled-beside-a-dead-peer*` fails without the signs above that it needs.

**If the first mailboxes showed no restore,** a pairing was trusted, and the newcomer ended the state when another mailbox showed it later. A device now remembers what its own slot announced.
While it lacks that, it waits for every peer. The scenario `paired-after-mailboxes-showed-no-restore` failed 10 seeds of 10, and now none.

**Test.** The scenario `paired-before-a-restore-is-noticed`, which failed 40 of 40 seeds and now none.

**Cost.** One more optional key in the stored state, 164. A disk that was copied between a pairing and its next read of the mailboxes may stay restored until an earlier peer answers or is removed. Nothing that is signed or sent changes.
