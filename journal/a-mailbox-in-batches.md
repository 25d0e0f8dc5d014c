# A mailbox in batches

**Decision.** A turn's datagrams leave together, outside the booth's lock, and on another core while more are waiting. A busy reader rests for a millisecond between turns. Small writes to many boxes share one commit, and busy commits are up to 8 ms apart.

**Problem.** One goroutine read each datagram, answered it and sent the answer, so a mailbox could not fill two cores. On one core in [the rig](the-storm-rig.md), at load 0.5, sending took 30% of its time, and the log and its fsyncs 9%.

| Each adds to the last; one run each | Load 0.5, seconds | Load 1 with nobody staying online, ms for a return |
|---|--:|--:|
| Before | 21.9 | 1.97 |
| `sendmmsg`, and rests | 20.7 | 1.90 |
| Shared and spaced commits | | 1.81 |
