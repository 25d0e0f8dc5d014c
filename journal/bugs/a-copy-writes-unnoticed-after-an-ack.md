# After `forks ack`, a copy's new edit can raise no alarm

State: fixed

**Found by** a model tester, on the real programs. Release 0.6.0 raised `restored`.

**How it shows.** The owner acknowledges that a copy is gone, and the devices sync a few times with no news. The copy then changes a password. That applies everywhere, and `status --check` exits 0.

**Cause.** `expectsLastWord` took any sign for the gone copy's last word, until a peer had answered.

**Fix.** Any revision under the device's own key that arrives after the acknowledgement raises the alarm again.

**Cost.** If the last edits of a copy that really is gone come late, they take a second `forks ack`.

**A fix that fell short** trusted the revision's date in a folder that had taken its copy for a mere restore. A copy with a slow clock was then passed once, in 20 seeds of 20. [No clock excuses anything](../no-clock-excuses-anything.md) now.

**Test.** The scenarios `copy-edits-after-an-acknowledgement`, `slow-copy-edits-after-an-acknowledgement` and `slow-copy-passes-for-a-restore-and-edits`, which each failed 20 seeds of 20 without their fix.
