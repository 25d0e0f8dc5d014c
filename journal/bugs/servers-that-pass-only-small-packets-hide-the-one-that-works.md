# Servers that pass only small packets hid the one that works

State: fixed

**Found by** a model tester, on the real programs of 0.8.0. The simulator's new scripts of `--one-path` then failed 85 seeds of 500, and 71 with datagrams.

| How it showed | Cause | Now, on the real programs |
|---|---|--:|
| A password waited behind a 6 kB note for up to ten minutes, beside a standby relay that worked | A standby relay was asked only if the peer had been heard there, and a nearer server always brought its greeting first | 5 s |
| The first three mailboxes showed heads and denied the parts. A backlog of over 32 KiB never came by the other three | Only a missing head counted as hiding | the second turn |
| Beside such servers, a daemon that was stopped for 1.5 s of every 2.2 took 123 to 127 s | Its own late timers counted as a crowd, which puts standby off | 4 s |

**The common cause.** A greeting or a head counted as proof that a path works.

**Fix.** [A search](../paths-are-judged-by-delivery.md): a device that is behind and gets nothing probes each open path, and then has its peers use every inner rank.
That entry has four more faults that the search uncovered, and the costs.

**Tests.** The scenarios `a-standby-relay-delivers-what-the-others-drop`, `mailboxes-that-deny-only-parts-get-stand-ins` and `a-lagging-device-finds-the-mailbox-that-delivers` failed 18, 20 and 16 seeds of 20 before, and none after. `TestOnePathThatDeliversIsEnough` runs 60 random scripts.
