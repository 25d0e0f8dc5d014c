# `doctor` advised setting a proxy that was set

State: fixed

**Found by** a public bug report about another program, tried by a model.

**How it shows.** The shell had `HTTPS_PROXY`, and the daemon, which runs the checks, did not. `sync` went round the proxy in the same way.

**Cause.** A daemon has the environment that it was started with.

**Fix.** Each command that goes online compares its proxy with the daemon's, and says where to set it. Running the checks in the command was not chosen: they would pass while the daemon still reached nothing.

**Test.** `proxy.txt`.
