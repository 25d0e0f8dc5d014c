# A locked device does not warn of held values of version 1

State: open

**Found by** the simulator (`--upgrades`). [The journal](../version-1-migration.md) had called its seed fixed.

**How it shows.** In an upgraded vault, a device whose clock is slow removes another. After a third is upgraded, old values are held, and the locked device's status does not say so. Unlocked, it does, so no read is silent.

**Cause.** Not traced. A locked device's warning is a list of cases (`unsettled` in `internal/replica/unshown.go`), and cannot see what only a merge of snapshots holds.

**Tried.** An earlier fix cured its own scenario, and not the seed.

**Test.** `lab/sim/known/locked-device-misses-held.txt`.
