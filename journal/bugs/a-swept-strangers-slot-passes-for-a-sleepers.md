# After a recovery, a newcomer doubted a sleeping peer for no reason

State: fixed

**Found by** a model's harness of one mishap at a time, on the real programs (seed 88104).

**How it showed.** A folder is paired again while a third device sleeps. Its `sync` exited 7 with the doubt `unopened` until that device woke, though nothing was lacking.

**Cause.** Days before, the owner had recovered from an older backup. The devices that were paired after that backup are in no roster, and their slots stay at home for a week.
The newcomer could not open those, and took each for the sleeper under new keys.

**Fix** (`vault/servers/unread_unopened.go`). A stranger's slot raises that doubt only until a peer has named its writer as swept, or as an outsider.

**Test.** The scenario `a-swept-strangers-slot-is-no-sleepers` fails without the fix. [Three earlier runs](left-edits-stay-without-a-key-after-restores.md) ended with the same doubt. Their seeds are lost, so it is a guess that they had this cause.
