# An upgrade from 0.4.0 or 0.5.0 brings back a purged record's values as held

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** On the earlier release, the phone takes a record out of the trash. The laptop sees that, and later purges it. The phone is upgraded, and unlocked before it has synced. `ls` then has a record `recovered`, and `held --reveal` shows the purged password, on the laptop too. It does not happen if the phone syncs before its first unlock.

**Cause,** by a reading. `ReserveOldRestores` writes the values anew as an edit, which crosses a purge that had seen the restore.

**Fix.** Reserves are void in a record that has no state left, since a restore that no purge has seen leaves one. That also ends those that 0.6.0 wrote.

**Tests.** `TestLateReservesEndWithAPurgeThatSawTheirRestore`.
