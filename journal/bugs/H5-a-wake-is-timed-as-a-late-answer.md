# A phone's short wakes put off its peers' deposits

State: fixed

**Found by** a model, on the real programs, while it measured wakes by datagram.

**How it shows.** A phone wakes for 0.7 s every 4 s. In a third of the wakes, an online laptop had not deposited its edit 2.8 s after the save.

**Cause.** By datagram the phone reads the mailbox before a relay opens, so its greeting echoes the statement of the last deposit. The laptop timed that echo as an answer that had taken seconds, and waited twice as long for the next.

**Fix.** The echo in a greeting is not timed if its sender has restarted, or was away and has not just been called.

**Test.** The scenario `short-wakes-are-not-slow-answers`. It failed in 20 seeds of 20 before.
