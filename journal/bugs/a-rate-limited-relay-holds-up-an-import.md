# A relay with a rate limit holds up an import, and the next password, beside idle mailboxes

State: open

**Found by** a model tester, on the real programs of 0.8.0. Not run again since.

**How it shows.** Two unlocked daemons use two relays with `--address-rate 60kB`, and three mailboxes with no limit. After 25 s one imports 3,000 logins with notes, 3 MB in all, and then changes a password.
The password took 42, 57 and 92 s. With the relays dead it takes 1 s. At 30 kB and 120 kB it took 16 and 13 s, once each. At 10 kB an attachment of 2 MiB took up to 62 s.

**Cause,** by reading. `schedule/serve.go` clears `StalledAt` at every range that is asked for. So a peer that creeps on never counts as stalled, and nothing is deposited. `candidates` (`fetch/source.go`) makes sources only of relays and deposits.

**Suggested fix,** not tried. Deposit when the rest cannot arrive in time at the measured rate.

**Test.** None. Two tries on the virtual clock did not show it: with one relay at `--max-rate 60kB`, one mailbox, and 3 MB in 300 or 3,000 logins, the password came within 30 s. It is not known whether the setting or a later fix made that difference.
