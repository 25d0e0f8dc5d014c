# On a far link, `sync` exited 0 without a mailbox whose UDP had been filtered

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The round trip is 300 ms. An edit lies in only one of two mailboxes, whose UDP is then filtered while its TCP works. In 4 runs of 6, three `sync`s in a row exited 0 without the edit.

**Cause.** While other servers answered datagrams, a silent one was dialled after 1.5 s, and read three round trips later. A round gave it 2 s, and then counted it as read.

**Fix.** By [the rule](../what-sync-claims.md), `sync` waits for a mailbox that it needs, and fails without it. So that one which it can do without is read too, a `sync` dials after 750 ms.

**Test.** `TestSyncWaitsForAMailboxThatItNeeds`, `TestAFilteredMailboxIsReadBeforeARoundGivesItUp`.

**Cost.** On a lossy link a `sync` dials sooner. That was not measured.
