# Two running copies of one device

**Decision.** Copies overtake each other's counter in silence, move to different mailbox slots, and end their alarms by a renewal.
The last two are in [copies-and-locked-thieves.md](copies-and-locked-thieves.md).

**Problem.** While a folder and a copy of it both ran, a vault could take minutes to agree. The independent check found it
([promises.md](promises.md)). The simulator had hidden it, since `settle` destroys all but one copy. With a new command, `meet`, which keeps
them, and scripts that start copies far behind (`--copies`), 493 of 500 seeds failed.

Peers keep one statement for each key, the one with the highest counter. So the copy with the lower counter was ignored, and its
pulls were answered from the other's frontier. It leapt past the other's counter, which then did the same, with gaps that grew to 10 s.
Each leap marked it `restored`, so neither's acknowledgements ever counted.

## What was tried

| Change, each added to the last | Seeds that fail |
|---|---|
| None | 493 of 500 |
| Leap at once and in silence; mark only the first leap; speak only while something is outstanding; answer a pull from its own statement | 5 of 5,000 |
| Say `copied` in letters, so that peers ask every connection, wait out a poorer statement, and poke after each change | 0 of 6,000 |

Of those five, two had copies on both sides, and a request that kept reaching the twin with nothing to give. In three, a passive copy
had missed a broadcast, and its twin's acknowledgement hid that.

| Not built | Why |
|---|---|
| An instance ID in each statement, and a peer for each | state that grows with every restart, or a rule for forgetting instances; a new statement format |
| Renew the copy's identity automatically | needs the passphrase, and would give a thief's copy a clean name |

## The alarm past a checkpoint

A peer raised `equivocation` only if it stored both revisions with one number. After a checkpoint the first is erased, and the copy
went unreported. The trail still shows that the number was taken, so that is now enough for the alarm.

A proof is harder. Keeping 8,192 signed headers would take 1.6 MB. But a checkpoint is signed too: if its author's own trail leaves out
a revision that the same key signed, the two convict it. We built that, and it passed 9,000 seeds.

**It was unsound.** Those seeds checked only the proofs that devices happened to make. A new check asks of every honest checkpoint whether
*any* revision would convict it, and 49 of 8,000 seeds with a lying member failed: a locked device takes a thief's false trail, and copies
it into its next checkpoint. A thief could have framed an honest device with a proof. We first removed the new proof. Then we saw that a device
knows its own revisions, and need only start its own trail after any that a new base drops. With that, 12,000 seeds pass.
A [second reader](review.md#a-third-reading) then found one more way, by a trail padded with the highest numbers, which no seed tries.

Where only another device's checkpoint is left, there is no proof, and the alarm says so. A thief's false trail can raise that one.

## A false correction

A thief who called his checkpoint a correction was believed in silence. An unlocked device still takes it, since it loses no value, but now
raises `disputed` if it changes what the device shows.
