# A peer that has slept lets in a removed device that waits for approval

State: fixed

**Found by** a model tester (the core's last fixes): `waiting-device-gets-in-through-a-sleeper`. 49c67af does the same, and never lists the device as suspended.

**How it shows.** A backup has a laptop and a phone. While the phone sleeps, the laptop pairs a tablet, removes it, and dies before it has told anyone. After `recover --backup --keep-others` the tablet turns up,
and [waits for approval](S4-a-removal-that-the-backup-lacks.md). The phone wakes, stores the tablet's admission and passes it on. The tablet is then paired with no approval, and reads new passwords. A notice names the pairing.

**Cause.** The wait is a rule of the recovered device and its descendants, and no act records it. The phone is a device that has not heard of a removal, so it grants the tablet the keys and forwards what it gets.

**Tried.** Holding strangers also on each device that has stored the recovery, until their sponsor's statement shows the recovered device. The script still failed in 8 runs of 8.
In four the phone read the tablet's deposit before it knew of the recovery. In the other four it took the admission from the dead laptop's last deposit, which is a peer's word, and which later revisions build on.

**Not taken.** Keeping the tablet suspended on the recovered device alone: the phone would still serve it, and the listing would be false.
Refusing the phone until the owner decides: a peer is also what brings a removal, and the leak would stay whenever the phone syncs before the tablet has turned up.

**What would fix it.** A recovery that suspends, in every device's roster, the admissions that its backup lacks, until an approval is signed. That changes what the stored acts mean, so earlier releases would disagree about who is paired.

**What to do meanwhile.** Remove such a device as soon as it is listed. The removal then reaches the phone ahead of any later edit. If a device was stolen since the backup, recover without `--keep-others`.

**Tests.** `TestASleeperDoesNotLetInADeviceThatWaits` was expected to fail. `TestRemovingADeviceThatWaitsKeepsItFromASleeper` guards the way out.

**Fixed since,** by [the roll](../the-roll.md). All above is about the releases before it. Every device now suspends the admissions that a recovery had not seen. `TestASleeperDoesNotLetInADeviceThatWaits` is a plain test. A vault that an earlier release recovered stays exposed until it has a roll, and `status` asks for one while a device waits (`TestARollEndsTheWaitOfAnEarlierRecovery`).
