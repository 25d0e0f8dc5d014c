# If two devices import different exports while apart, the older password can be shown

State: fixed

**Found by** a model, with the real programs.

**How it showed.** One device imports March's export, and another February's, before they sync. Both passwords are kept, as a conflict. But February's was shown if its device had the higher logical clock.

**Cause.** Neither device knows of the other's file, so neither write is a rival. `records.ShownFirst` ordered two imports as it does two edits, by logical clock before time.

**Fix.** Two imports go by their time, which is the item's date. An update used to be dated no earlier than the record's last edit, which would have given both one time. Now only the record's state keeps that date, in a change of its own.

**Cost.** A stored conflict between two imports may show its other value after the upgrade. A file with no dates counts as of the time of its import.

**Tests.** `TestExportsImportedApartShowTheLater` failed before the fix. `TestAnUpdateLeavesTheDateOfALaterEdit` holds the record's date.
