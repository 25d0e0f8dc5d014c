# Dripping servers hold a transfer beside a quick mailbox

State: open

**Found by** a model tester, on the real programs, while 0.9.0 was made. A build from before that release's last changes to sync has it too.

**How it shows.** Two daemons share two relays and three mailboxes. The last mailbox is honest and quick, and the other servers pass large packets at 3 kB/s.
An attachment of 400 kB has not come after 70 s, in 7 runs of 7. It takes 1 s if those servers are dead. With five relays and six mailboxes, an import and the password behind it took 56 to 60 s. That breaks promise 5. Nothing is lost.

**Cause**, by a reading only. `drips` (`internal/sync/schedule/fetch/download.go`) holds only below 2 kB/s. Each piece that arrives calls `noteFed`, so no search for another path begins.

**Tried.** No fix.

**Test.** `dripping-servers-hold-a-transfer.txt` in `lab/sim/known`, expected to fail. It fails 13 seeds of 30, and 5 if it waits 70 s. All pass if those servers are dead, or drip at 1 kB/s.
All pass without datagrams too, which the cause above does not explain. The simulator slows every message of those connections, and the tester slowed only large packets and ranges.
