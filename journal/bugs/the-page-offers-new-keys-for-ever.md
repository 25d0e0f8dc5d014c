# The page offered a restored device new keys, for ever

State: fixed

**Found by** an earlier study by a model, which used the page in Chromium.

**How it showed.** On an only device that had been put back, "Give this device new keys" led to the same alarm and the same button. With a peer away, the dialog said which edits would be held, and then refused. The banner had seven commands and no button.

**Cause.** The page followed the remedy `renew`, which does not end that alarm. It never passed on that the owner insisted. It printed advice that is written for a terminal.

**Fix.** The card says to sync, and then has one button that ends the alarm. New keys ask for a tick if the device has not caught up, and are then given. A banner has the page's own buttons, with the commands folded away.

**Test.** `TestOneStepEndsTheAlarmOfAnOnlyDevice`, `TestARestoredFolderWarnsOfItsBackupAndIsCuredBySyncing` and `TestNewKeysAreGivenAsPromisedAndAskedAboutOnce`.
