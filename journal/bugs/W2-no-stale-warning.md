# No `stale` warning on a new device, or under a clock that keeps jumping

State: fixed

**Found by** models' runs of the lab, as two leads with no case. The scenarios below show the same symptoms; those runs were not repeated.

| How it showed | Cause | Fix | Scenario |
|---|---|---|---|
| A newly paired device did not warn of a peer that had long been silent. The size of the vault has no part in it | Silence counted from when this device learnt of the peer, or last took new keys | Until the peer has answered, it counts from the latest statement of that peer's which is held or echoed, if that is earlier | `newcomer-warns-of-a-silent-peer` |
| With jumps of the clock 9 s apart, the warning came only after the last | Each jump begins a round, and the warning waited 10 to 15 s into the round | The wait belongs to the peer, and only its answer or going offline ends it | `stale-under-a-jumping-clock` |

Each failed 20 seeds of 20 before, and none now.

**Cost.** A new device may warn of a peer whose clock is over three days slow, until that peer answers.
