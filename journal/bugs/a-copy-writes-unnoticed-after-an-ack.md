# After `forks ack`, a copy's new edit can raise no alarm

State: fixed

**Found by** a model tester, on the real programs. Release 0.6.0 raised `restored`.

**How it shows.** The owner acknowledges that a copy is gone, and the devices sync a few times with no news. The copy then changes a password. That applies everywhere, and `status --check` exits 0.

**Cause.** `expectsLastWord` took any sign for the gone copy's last word, until a peer had answered.

**Fix.** A revision under the device's own key that is dated after the acknowledgement raises the alarm again.

**Not chosen.** An alarm for any revision that comes later, which needs no clock. The last edits of a copy that really is gone would then raise it.

**What is left.** A copy whose clock is slow by more than the time since the acknowledgement is still passed once.

**Test.** The scenario `copy-edits-after-an-acknowledgement`, which failed 20 seeds of 20 without the fix.
