# A removal that has missed a recovery leaves the stolen device paired

State: open

**Found by** a model tester (the fix to removals): `stale-removal-holds-renewed-phones-edits`, with a recovery in place of the renewal.

**How it shows.** The phone has run `recover --keep-others`, as after a forgotten passphrase, and is later stolen. The owner removes it on a laptop that has not synced since that recovery. The command says `removed "phone"`,
but the phone stays paired, reads new passwords, and its edits apply. There are notices, and no alarm.

**Cause.** The removal names an identity that is out already. The new one was admitted by the paper key, so it does not descend from the old, as a renewed one does.

**Tried.** The same with a renewal is [fixed](S1-removed-device-edits-apply.md). Nothing for this.

**Test.** `lab/sim/known/removal-misses-a-recovery.txt`.
