# The page was green when the commands warned

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** "Your edits are synced" while a removal had reached nobody, and "Synced." with no other device. An error about local-only edits outlasted them. Dismissing an alarm hid the way to new keys. A taken name got advice for the terminal.

**Cause.** The summary ignored removals, alarms and held edits, and Sync now took no error for success.

**Fix.** The summary is green only with none of those. Sync now names unheard devices, too few mailboxes, and being alone. This device's row offers new keys.

**Test.** `TestWhatThePageSaysOfOtherDevices/removeWhileAnotherIsAway`, `syncAlone`, `syncWithLocalOnlyEdits` and `findNewKeysWithNoAlarm`. The lines on unheard devices and mailboxes have no test.

**Cost.** The summary stays amber until every device has heard of a removal, which is stricter than `status --check`.
