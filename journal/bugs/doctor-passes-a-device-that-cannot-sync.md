# `doctor` passed a device whose `sync` failed

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With only relays listed and the peer off, `sync` exited 7 and pointed to `doctor`, which exited 0. On a network that cuts each connection after 16 kB, it called the mailbox ok and blamed the peer.

**Cause.** `doctor` dropped its round's error, and tried a server only with a new connection. `sync` also gave up on a mailbox that was being dialled again.

**Fix.** The round's error is the check `sync`. A mailbox whose path went down during a transfer in the last 24 s fails its check. A `sync` that is behind waits for the redial, which on that network brings the edit.

**What failed.** Failing a transfer that had stood still for 8 s: each new connection brings a few pieces first.

**Test.** `TestDoctorFailsForTheSameReasonAsSync`, `TestAMailboxWhoseTransferStandsStillFailsItsCheck`.

**Cost.** `doctor`'s default timeout is 30 s, of which the round has half. It had 5 s.
