# A damaged store on a disk of its own was not replaced there

State: fixed

**Found by** a model tester.

**How it showed.** If `boxes` was a mount point, the mailbox did not start. If it was a link, the new store grew on the other disk.

**Cause.** The store was set aside by renaming its folder.

**Fix.** Where that cannot work, its files move to `boxes/damaged`. The free space that decides how long they stay is that of the store's disk.

**Test.** `TestADamagedStoreOnItsOwnDiskIsReplacedThere`.

**Cost.** None.
