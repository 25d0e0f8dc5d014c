# A thief kept his own machine's edits in time by removing it with a later date

State: fixed

**Found by** a model tester (the fixes to removals). 49c67af has it too.

**How it showed.** After the phone's removal, the thief removed his own machine with his clock a day ahead. `devices remove` refused to remove it again. Its later edits and purges applied, through a device that had heard nothing.

**Cause.** Postdated removals were repeated only at the moment of the owner's removal, and this one arrived afterwards.

**Fix.** Any unlocked device repeats a postdated removal whose signer is unpaired and signed it too late (`internal/replica/repeats.go`).

**What is left.** The repeat [waits for an unlocked device](S1-a-postdated-removal-waits-for-an-unlock.md).

**Test.** The scenario `postdated-removal-arrives-late`.

**Cost.** One act for each such machine and unlocked device, at most.
