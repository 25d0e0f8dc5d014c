# A whole disk that is put back shows old passwords with no doubt

State: limit

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A password is changed and synced. The folder and the note of its head are then both put back in place. A read gives the old password as a plain answer.

**Cause.** All that could show the step back was on that disk.

**It cannot be fixed.** In one history a laptop is switched off on Monday, and on again on Friday with no network. In the other it is used all week, and Monday's image is put back on Friday.
Every byte that it can read is the same. The first must give a plain answer, since being offline is no doubt, so the second does too.

It takes the safe side wherever that costs the first history nothing. It takes no new keys before it has synced, unless the owner insists. It reads its own slot before it writes there.
It is current with nobody until a peer has answered, and the first sign raises the alarm. The guide says to sync first.

**Not built.** Comparing the files' change times with a time inside them. An image keeps those, and a home folder that moves to a new machine does not, though that must raise no alarm.

**What it no longer costs.** Such a disk [replaced a fuller backup](a-restored-disk-replaces-a-fuller-file.md), and [wrote over its left edit](a-restored-device-overwrites-its-left-edit.md). Those needed no doubt to be fixed.

**Test.** `TestAWholeDiskThatIsPutBackDestroysNothingAndDoubtsAtTheFirstSign` holds the safe side. It replaces one that asked for a doubt with no sign, and was expected to fail. Filing this as a limit fixes nothing.

**Second reading.** A model that wrote none of this finds that it is a limit. An image has every byte that a format could add, so the device could doubt only by doubting every offline read.
