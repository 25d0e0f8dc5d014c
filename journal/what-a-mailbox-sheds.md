# What a mailbox sheds

**Decision.** A mailbox that is behind drops seven calls in eight. A device keeps its lease on a mailbox through lost asks, and does not replace it.

**Problem.** At load 1 in [the rig](the-storm-rig.md) a mailbox fell behind at the peak, and was still full 30 s after the last return.

| Load 1 on half a core; one run each | Mailbox's seconds, of 20 | Leases replaced | Dials shed | Caught up after |
|---|--:|--:|--:|---|
| Before | 19.9 | 64,000 | 22,000 | not in 40 s |
| Calls dropped | 15.9 | 8,500 | 1,900 | 18 s |
| Leases kept | 19.7 | 5,400 | 5,700 | not in 40 s |
| Both | 16.6 | 1,100 | 1,900 | 26 s |
