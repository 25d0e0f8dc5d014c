# A device that never goes online raises no `stale`

State: fixed

**Found by** a reading of the code.

**How it showed.** A device was used for ten days with no `sync` and no daemon, and gave no warning.

**Cause.** Only a round raised `stale`.

**Fix.** While a device is offline, its findings list each overdue peer. Such a warning is stored only once it is acknowledged or a round raises it, so reading a vault still writes nothing.

**What failed.** The first version also held an always-on peer to its 15 hours, so a laptop that syncs daily warned each morning. A model tester found that (`TestAnOfflineDeviceHoldsNobodyToABeacon`).

**Test.** `TestADeviceThatNeverGoesOnlineWarnsOfItsPeersSilence`.

**Cost.** A device that was off for three days shows the warning until it goes online.
