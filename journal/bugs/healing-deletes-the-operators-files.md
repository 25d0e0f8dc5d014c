# Healing a mailbox deleted the operator's files

State: fixed

**Found by** a model tester, who was trying an earlier fix.

**How it showed.** `boxes` linked to a disk with another file on it. After damage to the store, that file was set aside and deleted with it. The log named the wrong folder.

**Cause.** Every file in the folder was taken for the store's.

**Fix.** Only files with Pebble's names are moved or removed. The folder is renamed whole only if it has no others.

**Test.** `TestHealingTouchesOnlyTheStoresOwnFiles`.

**Cost.** A file named like Pebble's, such as `123.log`, still counts as the store's, as it does to Pebble.
