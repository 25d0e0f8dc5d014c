# A copy rotates the backups of its original

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The guide's move to a new machine copies the setting `backup-folder`. While both machines were in use, the new one deleted one of the old one's latest two files, whose signer is the ID that the owner has written down.
Whenever the old one was ahead, the new one's `status` said that backups were failing, and advised a recovery. No value was lost, since a file goes only if a later one has all of it.

**Cause.** Files of a folder's earlier keys rotate too, and after `renew --keep-old` those keys are another device.

**Fix** (`device/rotation`). An earlier identity's files are left alone while it is paired.

**Test.** `TestTheBackupFolder/is_shared_with_a_copy_that_has_become_a_device_of_its_own` fails without the fix.
