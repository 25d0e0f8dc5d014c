# Two rare ends of a recovery fail the simulator's checks

State: open

**Found by** the simulator, in [the last sweep](../the-last-sweep.md). Both were shrunk and traced, and neither was tried on the real programs. Each is loud, and loses no value.
In both the product does what its code intends, so the checks may be what is wrong. They were left as they are, since an excuse would hide other faults.

## A recovery gives up holes at once

**How it shows.** `--rough` seed 7334113 fails `given-up`. A device takes a checkpoint that it cannot use, and so has holes. While it asks for those edits, the paper key is used on it to remove every other device.
Its next checkpoint does without them.

**Cause.** `HolesAreForGood` waits for each peer, and there is none left.

**What the owner sees.** The alarm that the recovery was short, and the missing values as held, from the snapshot that could not be used. With the check taken out, the whole seed passes every other.
A value that was put in the given-up edit was held, and applied once a removed device had been paired again and the owner had accepted it.

**Test.** `known/recovery-beside-holes-gives-them-up`, expected to fail. It does in 13 seeds of 20.

## A restored device waits for keys that are gone

**How it shows.** `--aside` seed 7340089 fails `converge`. A disk is put back just after its slot has announced an edit, and before that was deposited. One peer answers. The other's folder has been paired again by a removed device, so it is suspended, and its earlier keys are silent.

**Cause.** A device that lacks what its own slot has announced waits for every peer that may have it. The earlier keys are still paired, and a suspended device does not answer for them.
`settle` removes the awaited peers only if all are gone. The alarm names both peers, though one has answered.

**What to do.** Acknowledge the alarm, or approve the suspended device. Each ended the wait in the shrunk script, and three hours did not.

**What failed.** [Letting one peer's answer end the wait](../../lab/trials/one-answer-ends-a-restore.patch) passes this script in 10 seeds of 10. But `paired-after-mailboxes-showed-no-restore` then fails 3 of 3: a device stops counting as restored without an edit that another peer has. It does not mend [the peer that stays local-only](a-restored-devices-wait-keeps-its-peer-local-only.md) either. So the wait stays.

**Fixed** in what the alarm says. The wait is right, but its remedy was not: it had the owner remove the peer that had answered too. It now names only those that have not, by the same function that ends the wait.

**Test.** The scenario `restored-device-awaits-keys-that-are-suspended`, which failed in 10 seeds of 10.
