# A new machine whose sponsor is removed doubted a sleeping peer

State: fixed

**Found by** reading, beside [the same doubt after pairing again](devices-that-are-all-paired-again-doubt-a-sleeper.md).

**How it showed.** A new machine is paired while a peer sleeps, and every device that had heard that peer is then removed. The machine had the doubt `unopened`, although it lacked nothing.

**Cause.** Only its sponsor's echo said that the sleeper's slot was old news, and a removed device's word no longer counts.

**Fix** (`sync/schedule/speak.go`). A device passes a sleeper's signed statement to a peer that neither has heard the sleeper nor is known to it. That is the sleeper's own word, so it outlasts any removal, and a thief cannot make it up.

**Not chosen.** Keeping the removed sponsor's echo, which would let a thief's word end the doubt.

**What is left.** The statement goes by a relay or a direct link. A newcomer that has only ever heard its sponsor through mailboxes can still have the doubt, until the sleeper syncs or is removed.

**Test.** The scenario `new-machines-doubt-a-sleeper` failed 20 seeds of 20 without the fix. It also holds the safe side: a slot that the sleeper writes later is doubted.
