# On a far link, `sync` exits 0 without a mailbox whose UDP has been filtered

State: open

**Found by** a model tester, on the real programs. `9b685fe` does the same.

**How it shows.** The round trip is 300 ms. An edit lies in only one of two mailboxes, whose UDP is then filtered while its TCP works. In 4 runs of 6, three `sync`s in a row exited 0 without the edit. It stays local-only on its author, and nothing is lost. At 60 ms, 8 runs of 8 fetched it.

**Cause.** By a reading: while other servers answer datagrams, a silent one is dialled after 1.5 s, and is read three round trips later. A round gives it 2 s, or six round trips. The run ends before the connection opens, so the next knows no better.

**What to do.** Use `--tcp-only`, or a daemon. Neither was tried in this case.

**What would cure it.** A round could wait for the dial. That lengthens every `sync` beside a hung mailbox, and was not tried.

**Test.** `TestAFilteredMailboxIsReadBeforeARoundGivesItUp` is expected to fail. It shows only the courier's half, at 150 ms.
