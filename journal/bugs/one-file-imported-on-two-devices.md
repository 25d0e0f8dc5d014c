# One file imported on two devices can show an old password, and exports its history twice

State: open

**Found by** a model tester, on the real programs.

**How it shows.** Two devices import the same file before they sync. If one has changed a password since, and the other has made more edits, the imported password shows again. Both are kept, and a conflict is listed.
An export's history then goes old, new, old, new, and can have a version that never existed.

**Cause,** by a reading. `ShownFirst` ranks an imported write by its importer's logical clock, whatever its own date. `versionsOf` replays the changes of all twins into one map, by that clock.

**Fix.** None was tried. One idea: rank an imported value below an edit that replaced an equal one in its twin, and merge the twins' equal versions.

**Test.** `TestAnImportOnAnotherDeviceLeavesAChangedPasswordShown` and `TestOneFileImportedOnTwoDevicesExportsItsHistoryOnce`, expected to fail.
