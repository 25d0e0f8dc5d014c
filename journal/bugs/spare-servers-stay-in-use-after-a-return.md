# A device can go on using spare servers after the usual ones are back

State: fixed

**Found by** a model that read a changed test.

**How it showed.** After four devices had returned in a crowd, one kept a further relay in full use, in 6 seeds of 20. Nothing was lost or late.

**Cause.** A device goes as deep in the ranks as its peers' last statements say, and a peer says only once that it is back.

**Fix.** A device that follows a peer calls it after two to four minutes, and up to three times more at growing gaps.

**What failed.** Sending the word by every path was no better in a crowd. An ordinary call left 1 seed of 40, since a device that overhears another's call keeps quiet, and the answer goes only to the caller.

**Test.** The scenario `spare-servers-stay-in-use`. None of 60 seeds keeps a spare server now. Seed 53 misses its earlier limit of 8 s for agreement.

**Cost.** Up to four calls and answers for each peer that states a further reach.
