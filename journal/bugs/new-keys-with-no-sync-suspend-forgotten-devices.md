# New keys with no sync suspend the devices that a disk has forgotten

State: limit

**Found by** a model tester.

**How it shows.** A whole disk is put back, and the owner insists on new keys before it has synced, or it knows of no peer. A device that it had paired since is suspended until `devices approve`.

**It cannot be fixed.** The same bytes arrive if a thief made that pairing with a copy of the disk. Suspending is safe in both histories, and each device lists it.
The [case with a witness](W-renewal-of-an-unnoticed-restore-suspends-others.md) and [that with none](W-a-renewed-disk-suspends-its-only-peer.md) have what was tried, and what is fixed.

It is also rarer, since [nothing advises new keys after a restore](../a-restore-needs-no-new-keys.md) any more. Filing it as a limit fixes nothing.

**Tests.** The scenarios `renewed-after-an-unnoticed-restore`, `recovered-after-an-unnoticed-restore` and `renewal-suspends-the-only-peer` hold the safe side: the device is suspended and listed, and one approval brings it back with its edit. Three scripts that asked that it stay paired are gone.

**Second reading.** A model that wrote none of this finds that it is a limit. A thief with a copy signs whatever the disk would have signed. Suspending is the safe side, and one approval ends it.
