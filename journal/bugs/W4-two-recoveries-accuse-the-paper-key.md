# Two recoveries raise an alarm about the paper key that nothing ends

State: fixed

**Found by** a model tester (recovery): `two-recoveries-accuse-the-paper-key`.

**How it shows.** The owner forgets the passphrase, and runs `recover --keep-others` on two devices before they sync. They merge and lose nothing, but both raise `equivocation`. `renew` does not end it, and the `devices remove` that it gives is refused.

**Cause.** Each recovery signs the paper key's next revision, so `equivocated` in `internal/replica/branches.go` sees a fork. The alarm is worded as for a device, but the paper key can be neither renewed nor removed.

**Fix.** The paper key draws no such alarm, and one that is stored is resolved. It has no store, so two uses that have not met always share numbers. A thief who has it need not fork, and each of its acts is announced.

**Test.** The scenario `two-recoveries`. `false-alarm` now fails on any `equivocation` about the paper key.

**Cost.** None.
