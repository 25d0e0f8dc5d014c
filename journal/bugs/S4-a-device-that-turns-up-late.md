# A device that turns up after its sponsor's removal is never listed

State: fixed

**Found by** a model tester (the fixes to the wait for approval): `a-device-that-turns-up-late-is-never-listed`. 49c67af does the same.

**How it showed.** After `recover --backup --keep-others` the owner removed the lost laptop at once. A tablet that it had paired after the backup synced later. It was not listed, `devices approve` did not find it, and `sync` exited 0 without its password.
The same befell a device whose sponsor was removed while that waited.

**Cause.** An admission was set aside only if the chain made its sender paired.

**Fix.** The chain of a suspended stranger that no removal reaches is judged too, in a letter or in credentials. That only lists a device: nothing is stored as an act, and nothing is answered, until the owner decides.

**Test.** `TestADeviceThatTurnsUpAfterItsSponsorIsRemovedWaits` fails without the fix.

**Cost.** A removed device that is older than the recovery can pair machines which are then listed, and fail `sync` until each is removed. So this holds only for 30 days after a device has stored the recovery. [What is left](S4-what-the-wait-for-approval-gets-wrong.md) is open.
