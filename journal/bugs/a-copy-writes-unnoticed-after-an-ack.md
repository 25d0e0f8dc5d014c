# After `forks ack`, a copy's new edit can raise no alarm

State: fixed

**Found by** a model tester, on the real programs. Release 0.6.0 raised `restored`.

**How it shows.** The owner acknowledges that a copy is gone, and the devices sync a few times with no news. The copy then changes a password. That applies everywhere, and `status --check` exits 0.

**Cause.** `expectsLastWord` took any sign for the gone copy's last word, until a peer had answered.

**Fix.** A revision under the device's own key that is dated after the acknowledgement raises the alarm again. In a folder that has known of a copy, so does one of any date that arrives after it.

**Cost.** If the last edits of a copy that really is gone come late, they take a second `forks ack`.

**What is left.** In a folder that took its copy for a mere restore, a copy whose clock is slow by more than the time since the acknowledgement is still passed once.

**Test.** The scenarios `copy-edits-after-an-acknowledgement` and `slow-copy-edits-after-an-acknowledgement`, which each failed 20 seeds of 20 without their fix.
