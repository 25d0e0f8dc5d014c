# A pairing ends before a slow mailbox has the sponsor's slot

State: fixed

**Found by** a model, when `TestANewcomerDoesNotWaitForAListThatAllHaveLeft` failed once on a busy machine. That this was its cause is inferred from the same message.

**How it showed.** The sponsor closes straight after a pairing by relay. The newcomer's `sync` then fails with "no word from" it, until the sponsor syncs again.

**Cause.** A pairing waited 2 s for its first check-in, which takes a dial, a read and a write.

**Fix.** It waits up to 10 s. As before, a mailbox that is failing is not waited for.

**Test.** `TestASponsorLeavesItsSlotInAMailboxThatIsSlowToDial`, which failed before.

**Cost.** Beside a mailbox whose dial hangs, `invite` and `join` can end up to 8 s later.
