# Backups went to the mount point of a disk that was away

State: fixed

**Found by** a model tester, and by a reading.

**How it showed.** After `paper-key replace` with the disk unplugged, the mount point got the marker for good, and `status` stopped complaining. The same happened if the folder was set while its disk was away.

**Cause.** A store with no notes marked any folder that existed. Setting a folder took any path on trust.

**Fix.** Only setting the folder makes the marker, and that refuses a path under a point that `/etc/fstab` lists and that is not mounted. Once a folder has been on another file system than the vault, it counts as away while it is on the same one, until it is set again.

**Not taken.** A random token in the marker. It would refuse an owner who swaps two disks at one mount point.

**What is left.** A mount point that no table lists, and that has never had its disk, is like any folder.

**Tests.** The story "is not begun on an empty mount point" of `TestTheBackupFolder`, the end of the transcript `backup_at_stop`, and `TestAFolderUnderAnEmptyMountPointIsFound`.
