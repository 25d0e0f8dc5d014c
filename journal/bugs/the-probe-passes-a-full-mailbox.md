# The probe passes a mailbox that refuses every deposit

State: fixed

`list probe` only joined a channel, which a mailbox with a full disk still allows. So it stayed on the list. The probe now leaves a few bytes in a new box. A limit on the prober's own address is not held against the mailbox.

`TestProbeFindsAMailboxThatTakesNoDeposit` failed with the deposit taken out.
