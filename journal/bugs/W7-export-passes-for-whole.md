# An export that lacked edits passed for whole

State: fixed

**Found by** a model tester (clients and connectors): export-omits-unreadable-edits.

**How it showed.** A phone that stored edits without their key exported an old password, lacked a new login, and said nothing.

**Cause.** `Export` looked only for missing attachments.

**Fix.** `ExportPartial` reads the records and, under the same lock, what the device knows that they lack: edits that are unreadable
(holes too), in a later format or held, and a join or a restore that is not complete. `Export` fails with `ErrPartial` if there is any.
The command warns before it writes, and asks on a terminal. It does not refuse, since such a device may be the owner's last.
For the same reason `--skip-missing` exports around an attachment that will never come; a read-only folder had no way to.

**Tests.** `TestAnExportWithUnreadableEditsIsNotWhole`, `TestAnExportWithHeldEditsIsNotWhole`, `TestAnExportOfARestoredDeviceIsNotWhole`.
Joining and later formats have no test of their own.

**Changed tests.** `release.agree` exported a vault with a held edit. It now calls `ExportPartial`, and also expects the warning.

**Cost.** A program that calls `Export` on such a device now gets an error, and must call `ExportPartial`.
