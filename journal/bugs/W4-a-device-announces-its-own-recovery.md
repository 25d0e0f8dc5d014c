# A device announced its own recovery as contested

State: fixed

**Found by** the simulator, once `false-alarm` no longer excused the recovered device. 49c67af has no such alarm.

**How it showed.** `recover` on a folder whose earlier keys had been removed logged a `contested` warning, and gave an app the event, about the keys that it was just taking. `status` did not show it.

**Cause.** The paper key's admission is stored before the device takes the new keys. For that moment it [judges the recovery](S2-an-outlived-removal-raises-no-alarm.md) as another's. The finding was resolved in the same step, but still announced.

**Fix.** It is withdrawn, as a false `restored` is.

**Not tried.** Passing over every recovery of the device's own folder. A thief's recovery of its backup looks the same, and must raise the alarm.

**Tests.** The scenarios `only-the-paper-key-opens-a-snapshot` and `recovery-keeps-the-attic-alarm` fail without the fix.

**Cost.** None.
