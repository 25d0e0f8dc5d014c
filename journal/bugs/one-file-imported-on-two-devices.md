# One file imported on two devices can show an old password, and exports its history twice

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Two devices import the same file before they sync. If one has changed a password since, and the other has made more edits, the imported password shows again. Both are kept, and a conflict is listed.
An export's history then goes old, new, old, new, and can have a version that never existed.

**Cause,** by a reading. `ShownFirst` ranks an imported write by its importer's logical clock, whatever its own date. `versionsOf` replays the changes of all twins into one map, by that clock.

**Fix.** In a conflict, an edited value is shown before an imported one. An export replays changes by date, and equal imported ones of twins once.

**Not chosen.** Low logical clocks for imports: a purge of an earlier release erases by the clock, and would take their history.

**Cost.** Until it is upgraded, a device on 0.6.0 may show the other side of such a conflict. Both list the conflict.

**Tests.** `TestAnImportOnAnotherDeviceLeavesAChangedPasswordShown` and `TestOneFileImportedOnTwoDevicesExportsItsHistoryOnce`.
