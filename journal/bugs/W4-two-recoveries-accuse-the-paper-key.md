# Two recoveries raise an alarm about the paper key that nothing ends

State: open

**Found by** a model tester (recovery): `two-recoveries-accuse-the-paper-key`.

**How it shows.** The owner forgets the passphrase, and runs `recover --keep-others` on two devices before they sync. They merge and lose nothing, but both raise `equivocation`. `renew` does not end it, and the `devices remove` that it gives is refused.

**Cause.** Each recovery signs the paper key's next revision, so `equivocated` in `internal/replica/branches.go` sees a fork. The alarm is worded as for a device, but the paper key can be neither renewed nor removed.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/two-recoveries.txt`. It asks for no alarm. A fix that keeps one, with a remedy that works, needs another test.
