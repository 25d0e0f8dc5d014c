# A nearly full mailbox refused a single password

State: fixed

**Found by** a model tester.

**How it showed.** With a tenth of its disk free, a mailbox passed no edit between devices that took turns.

**Cause.** `usage.room` left no room for parts, and every edit is a part.

**Fix.** A check-in that brings only small parts may use the room that is kept for heads, up to 128 KiB for its box.

**Test.** `TestANearlyFullMailboxStillTakesEdits`.

**Cost.** The room between the two thresholds can fill sooner.
