# Following the advice leaves a thief's own machine paired

State: open

**Found by** a model tester (the guards): `advice-leaves-thiefs-device-paired`.

**How it shows.** The thief of an unlocked phone pairs a machine, and the laptop hears of it. The notice says to remove the phone. The owner does, and changes a password, which the thief's machine reads.

**Cause.** A removal leaves in force the pairings that it knows of. The notice in `findings.go` names only the signer, and `devices remove` does not name the devices that its target paired.

**Tried.** Nothing yet.

**Test.** `TestTheOwnerIsToldOfADeviceThatAStolenOneHasPaired`.
