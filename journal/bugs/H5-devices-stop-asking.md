# Devices stop asking a silent relay, and miss that it has resumed

State: open

**Found by** a model tester (load): `silent-relay-resumes`; and a reading of the documented limits.

**How it shows.** The only path passes nothing on, though it answers pings, and later resumes on the same connections. The edit then waits for the next edit, `sync` or beacon, up to six hours, where 30 s are promised.

**Cause.** To keep the idle budget, `internal/schedule/call.go` stops calling a peer that has never answered after 2 minutes, and slows all calls after 20, even with an edit that is local-only.
The simulator hides the second: it ends a lie of over 19 minutes with a hang-up.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/relay-resumes-after-wake.txt` and `lab/sim/known/relay-resumes-after-an-hour.txt`.
