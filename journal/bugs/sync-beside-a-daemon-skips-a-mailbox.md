# Beside a daemon, `sync` skipped a mailbox that was back

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A mailbox was out of reach for 35 s, and then worked. `sync` exited 0 after 0.3 s, without the password there. Beside a stopped daemon, `sync --timeout 3s` took 10 s and exited 1.

**Cause.** Nothing ended a path's back-off, and a round gave no wait to a link that had failed before it. The timeout began only once the vault was reached.

**Fix.** `Manager.Hurry` redials and resends at once, and only a refusal since the `sync` began excuses a path. The timeout runs from the command's start. A daemon has 0.75 s more to report, and 3 s at least; after that `sync` exits 7.

**Test.** `TestAConnectedDevicesSyncTriesAMailboxThatIsBack`, `TestASyncEndsTheWaitThatAServerAskedFor`, the transcript `sync_claims`.

**Cost.** Each `sync` dials each dead server once, and beside a daemon too a hung one adds 2 s while a peer is away.
