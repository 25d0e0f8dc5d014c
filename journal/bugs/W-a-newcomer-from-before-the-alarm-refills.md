# A device that was paired before a restore was noticed passes for the refill

State: open

**Found by** a reading of [the fix for newcomers](W-newcomer-refills-a-restored-sponsor.md), and then shown in the simulator.

**How it shows.** A laptop's whole disk is put back while the phone, which has a newer edit, is away. Out of reach of its mailboxes, the laptop pairs a tablet. It then finds its own later deposit and raises `restored`.
The tablet's answer ends the state at once, although the laptop still lacks the edit. The alarm stands, and the edit comes when the phone is back. A folder that is put back alone is noticed at opening, before any pairing.

**Cause.** Newcomers are noted only while the device knows that it is restored. Its store does not show whether an admission was signed before the copy was made, or after it was put back.

**Not taken,** by reasoning and with no trial:

- Distrusting each device that this one paired. In a vault of two that leaves no source, and the state would end with no refill at all.
- Distrusting those whose admission no earlier peer has confirmed. Beside one dead phone that was never removed, a true refill would never count, and the device would sign no keep or checkpoint.
- Comparing the admission's date with that of the lost statement. It looks workable, but rests on the clock of a machine that has just been restored.

**Test.** `lab/sim/known/paired-before-a-restore-is-noticed.txt`.
