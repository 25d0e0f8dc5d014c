# After a recovery beside a dead publisher, a new device has a false doubt `sealed`

State: open

**Found by** a model tester, on the real programs, while 0.9.0 was made. It came with [the sweep's wait for the publisher](a-skipped-edition-hides-a-backlog.md). A build from before that does not have it.

**How it shows.** All devices are lost, and the list's publisher does not answer. A backup is recovered, its sweep brings a left edit, and the owner accepts that. Each device that is paired next has the doubt `sealed`, for a slot that its sponsor has read whole.
Its `sync` exits 7, and advises the paper key. Nothing is lost: the new device has the edit. A list with no publisher does not show it.

`forks ack unswept` on the sponsor does not prevent it, before or after the pairing, nor does `servers set`.
The sponsor's own doubt `unswept` advises a `sync` when the mailboxes are in reach, while `doctor` shows every server as well and never names the publisher.

**Cause**, by a reading only. `Leads.Unfetched` keeps the sweep owed, so `SettleWord` never passes on what was opened.

**Tried.** No fix.

**Test.** None yet.
