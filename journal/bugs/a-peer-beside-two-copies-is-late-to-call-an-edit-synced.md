# Beside two running copies, a peer is late to call their edit synced

State: open

**Found by** the simulator, in one of 400 random scripts with copies.

**How it shows.** A folder and its copy both run, with one mailbox and no relay. Both other devices store its edit at once. After 30 seconds one of them still shows the edit as local-only. Nothing is lost.
The shrunk script fails 13 seeds of 40, and as many on release 0.7.0.

**Cause,** by one trace. Beside a known copy, the author's word no longer makes the edit synced, so B needs that of C. But C sends its statements only to the copies, and B does not ask it. No fix was tried.

**Test.** `lab/sim/known/a-peer-beside-two-copies-is-late-to-call-an-edit-synced.txt` is expected to fail.
