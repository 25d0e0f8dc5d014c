# Large heads filled a mailbox's box for good

State: fixed

**Found by** a model tester (limits and sizes): `large-heads-fill-the-box-for-good`. 49c67af has it too.

**How it showed.** 32 devices of a vault whose first had been renewed 70 times took turns through one honest mailbox. It refused 30 of them as full in every round, and the other two exited 0 without their passwords.

**Cause.** A box holds 2 MiB of heads, and each could take 128 KiB. A head carries up to 80 KiB of admissions and removals while any peer has not answered, and a refused peer cannot answer.

**Fix.** `internal/exchange/head.go`: a head has a share, which falls from 128 KiB with four devices to 32 KiB with 16 devices or 64 slots, so that even heads written while the vault grew fit together. Past its share a head keeps only the latest 8 KiB each of
admissions and removals, and then leaves out others' statements. The parts have all the acts, and a reader that needs more admissions asks for chain pages, which are now served for any chain over 8 KiB. Receipts and the lists of a transfer may pass the share,
until that mailbox refuses a check-in.

**Rejected.** An even share of 2 MiB among the present slots: the heads of devices that wrote early and then slept add up to more than the box. Shrinking only after a refusal: the large heads are the ones that were accepted.

**A fix that failed.** Counting slots like devices cut the heads of a two-device vault after 20 renewals, and `sleeper-misses-many-renewals` then needed another wake. Slots now count for an even share only.

**Tests.** `TestAHeadLeavesRoomForEveryPeers` fails without the shorter acts. `TestTheSharesOfAGrowingVaultFitOneBox` checks the sum.

**Cost.** In a large vault, a device that has slept through more than five of a writer's renewals needs one more wake of each, and older or very large removals come with the parts instead of the head. Heads that an earlier release wrote stay until it writes again, or for a week.
