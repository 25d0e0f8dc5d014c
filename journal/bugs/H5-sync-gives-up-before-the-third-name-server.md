# `sync` gives up before the third name server is asked

State: fixed

**Found by** a model tester, on the real programs.

**How it shows.** Two silent name servers stand first in `resolv.conf`, so a look-up takes 10 s. Every `sync` failed after 10 of its 30 s.

**Cause.** The look-up was counted in a dial's 8 s, which are meant to spare a server. And the round ended after 10 s, whatever was under way.

**Fix.** A dial's budget starts once the name is known. A `sync` that has reached nobody waits up to 18 s more while a name is being looked up, or was slow to find.

**Left.** An app's own `Network.Dial` looks names up itself, within the 8 s. With every name server silent, `sync` now fails after 28 s, not 10.

**Tests.** `TestSyncOutwaitsTwoSilentNameServers` in `test/natlab`. It failed before.
