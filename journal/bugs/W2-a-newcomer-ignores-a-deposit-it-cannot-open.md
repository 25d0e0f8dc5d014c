# A newcomer's `sync` exited 0 beside a deposit that it could not open

State: fixed

**Found by** a model tester (the fixes to `sync`): `newcomer-sync-exits-0-beside-a-deposit-it-cannot-open`.

**How it showed.** A laptop pairs a tablet while the phone is off, and the mailbox then loses its disk. The phone, which has not heard of the tablet, deposits a new password. The tablet's `sync` exited 0 with the old one.

**Cause.** [A deposit for other keys](W2-sync-exits-0-while-behind.md) was a sign of being behind only if it was later than a statement of that peer's. A newcomer has none of an absent peer, and would otherwise have been behind every old slot.

**Fix.** Without one, it goes by the latest counter of that peer which any other peer echoes (`accountedFor` in `internal/replica/unopened.go`). The sign ends when some peer shows that it has read the deposit, or its writer knows the newcomer.

**Test.** `TestANewcomerIsBehindADepositThatItsSponsorHasNotSeen` failed before.

**Cost.** A newcomer's `sync` exits 7 beside a slot that its sponsor has not read, even if that holds nothing new, until a peer that has read it speaks, and for a week at most. Whether a sponsor that has read a head also fetched its parts is not asked.
