# After `forks ack`, a copy's new edit can raise no alarm

State: open

**Found by** a model tester, on the real programs. Release 0.6.0 raised `restored`.

**How it shows.** The owner acknowledges that a copy is gone, and the devices sync a few times with no news. The copy then changes a password. That applies everywhere, and `status --check` exits 0.

**Cause,** by a reading. `expectsLastWord` takes any higher counter for the gone copy's last word, until an exchange of edits or a meeting of daemons.

**Fix.** None was tried. One idea: pass no statement that is dated after the acknowledgement.

**Test.** None yet.
