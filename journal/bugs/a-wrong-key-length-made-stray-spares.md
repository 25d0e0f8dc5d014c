# A wrong length of a spare's key made stray entries

State: fixed

**Found by** `TestOneWrongByteCostsNothing`, which failed once in four runs.

**How it showed.** The alarm did not say that nothing was missing, though nothing was.

**Cause.** A checksum does not show where a key ends, and a spare's key passed at several lengths.

**Fix.** It has one length.

**Test.** `TestAWrongLengthOfASparesKeyCostsNothing`, seen to fail before. The first test then passed 36 runs of 36.

**Cost.** None.
