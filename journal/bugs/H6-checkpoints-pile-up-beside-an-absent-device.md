# Checkpoints piled up beside an absent device

State: fixed

**Found by** a model that measured the price of [erasing by agreement](../erasing-by-agreement.md#the-price). No release had it.

**How it showed.** With one device away, 100 separate purges took 2.6 MB and 1,000 took 79 MB.

**Cause.** Nothing is erased meanwhile, and each purge has a checkpoint. Each kept its provenance (53 MB in all, with the headers), and its new pieces and the last block of its spine (21 MB). Provenance and block grow with the history.

**Fix.** A device sheds those for all but the newest few, since it still has the edits. One that returns asks for the newest snapshot first.

**Test.** `TestBesideAnAbsentDeviceEachPurgeCostsTheSame`. Without the fix a purge cost 24 kB in its first round and 52 kB in its second, against a bound of 12.
