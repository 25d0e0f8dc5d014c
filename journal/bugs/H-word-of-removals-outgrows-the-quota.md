# Word of removals that outgrew the quota was written for ever

State: fixed

**Found by** the simulator: seed 1020, `silence`.

**How it showed.** An idle device wrote to each mailbox every 26 s, and all others read it each time.

**Cause.** It had eight removals to leave word of, at about 6 KB each, and the quota was 48 KiB. The mailbox dropped the last, so that was always still to be left.

**Fix.** A check-in carries as many as fit, the latest first. The rest call for no write, and are tried with the next. Replies get only the room that those and the plan leave.

**Wrong guess.** That replies to strangers had taken the room. They can, but bounding them alone changed nothing here.

**Test.** The scenario `word-of-removals-outgrows-the-quota`, which failed on 69 of 300 seeds before, and on none after.

**Cost.** In so small a mailbox, the earliest removed devices find no word, as before the latest might not.
