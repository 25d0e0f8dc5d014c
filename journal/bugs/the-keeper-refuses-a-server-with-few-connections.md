# A pool's keeper refuses a healthy server with two addresses and `--address-connections 2`

State: open

**Found by** a model tester, on the real programs of 0.8.0. Not run again since.

**How it shows.** A keeper runs with `--allow-private --probe-every 2s`, and has one mailbox. A second mailbox joins with `--address-connections 2` and two `--advertise` addresses. The link has 5 ms of delay, and the keeper reaches both addresses from one of its own.
Within 35 s the server is refused or retired. With one address it is admitted. Its log [names no flag](reached-limits-are-not-logged.md).

**Cause,** by reading. `prober.probe` opens two connections to every address at once.

**Suggested fix,** not tried. Probe one server's addresses in turn.

**Test.** None.
