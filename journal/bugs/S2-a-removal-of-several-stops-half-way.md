# A removal of several devices stops half way

State: fixed

**Found by** a model that tried [the command's new form](S2-a-removals-sync-lets-in-another-stolen-device.md) on the real programs.

**How it showed.** `devices remove phone laptop tablet` on the laptop removed the phone, failed at its own name, and left the tablet paired. It did not sync, or say that it had not. The ID of a device that was removed before did the same.

**Cause.** The command looked up every name first, but only the signing checked whether a device can be removed.

**Fix.** The plan of a removal has that check's verdict, so the command refuses before it asks or signs.

A write that failed still ended the command between two removals, and a daemon took letters between them. `RemoveDevices` now checks all, and signs them in one step, which is one write.

**Tests.** The transcript `remove_several`, and `TestSeveralDevicesAreRemovedTogetherOrNotAtAll`.
