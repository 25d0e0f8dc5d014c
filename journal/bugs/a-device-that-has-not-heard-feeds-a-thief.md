# A device that has not heard of a removal gives the thief new edits

State: limit

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The laptop removes the phone. The NAS, which has not heard, saves a password and writes a bundle. The phone reads that password.

**Cause.** The NAS still uses keys that the phone has.

**Why it is a limit.** In one history the laptop is switched off. In the other it has removed the phone, and is offline, or its word waits in a mailbox that has yet to answer.
The NAS has the same bytes in both. In the first it must give the phone the password within 30 s, and in the second never. To wait for every mailbox would let one that hangs stop the vault, and would not help beside an offline remover. So it could refuse only by refusing always.

**What it does.** Once the removal has come, `audit --kind exposed` lists each password that was saved meanwhile.

**Test.** `TestAuditListsWhatADeviceSavedBeforeItHeardOfARemoval` requires that, and that the phone reads nothing which is saved from then on. To call this a limit has changed no behaviour.

**Second reading.** A model that wrote none of this finds that it is a limit. An offline remover sends no byte in any format, so to withhold an edit would be to withhold every edit while any device is away.
