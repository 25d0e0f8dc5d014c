# Greedy tenants starve their neighbours, and overload makes every answer late

State: fixed

**Found by** a model tester, on the real programs. The overload was found by `keystead-lab shareload`.

**How it shows.** Beside one greedy vault at the same address, a password takes 16 s, and a megabyte does not come in 90. Of 10,000 devices behind one address, 4,096 get in.
At ten times the wakes or check-ins that a server can serve, no answer comes within a second.

**Cause.** Each limit had one account for a whole address, so all its vaults waited for the debts of one. The kernel's queues held seconds of datagrams, and stayed full.

**Fix.** [Shares that bind only when something is short](../fair-shares.md), and queues that are cut while they do not empty. That entry also says what is still not shared.

**Tests.** `crowding_test.go`, `turns_test.go`, `booth/shares_test.go` and `mailbox/reserve_test.go` in `internal/server` have eleven that failed on `aced9cc9`. The ledger, the lobby and the datagram queues have tests of their own.
