# Beside two running copies, a peer is late to call their edit synced

State: fixed

**Found by** the simulator, in one of 400 random scripts with copies.

**How it shows.** A folder and its copy both run, with one mailbox and no relay. Both other devices store its edit at once. After 30 seconds one of them still shows the edit as local-only. Nothing is lost.
The shrunk script fails 13 seeds of 40, and as many on release 0.7.0.

**Cause.** Peers acknowledge an edit to its author alone, who tells them in a holders hint that they need not call each other. Beside a known copy the author's word no longer makes the edit synced, so B needed that of C. But the hint still kept B from asking.

**Fix.** A hint spares no call once its author is known to be copied. The script then passed 40 seeds of 40.

**Test.** `lab/sim/scenarios/a-peer-beside-two-copies-is-late-to-call-an-edit-synced.txt`.
