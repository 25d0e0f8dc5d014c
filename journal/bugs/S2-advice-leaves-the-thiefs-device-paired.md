# Following the advice leaves a thief's own machine paired

State: fixed

**Found by** a model tester (the guards): `advice-leaves-thiefs-device-paired`.

**How it shows.** The thief of an unlocked phone pairs a machine, and the laptop hears of it. The notice says to remove the phone. The owner does, and changes a password, which the thief's machine reads.

**Cause.** A removal leaves in force the pairings that it knows of. The notice in `findings.go` names only the signer, and `devices remove` does not name the devices that its target paired.

**Fix.** The notice of a pairing or approval gives a command for each of the two devices. `devices remove` names every paired device that descends from its target, under any of that folder's identities, with the command that removes it. Apps get the list from `PlanRemoval`.

**Not chosen.** Removing them too. The first device has usually paired all the others, and nothing tells its honest pairings from a thief's.

**The same command** looked the name up only after its question, so it could remove a device that had taken the name meanwhile. It now removes the ID that it asked about.

**Tests.** `thiefs_machine.txt`, and the last part of `asked_meanwhile.txt`.

**Changed tests.** `TestTheOwnerIsToldOfADeviceThatAStolenOneHasPaired` asked for either sign. The transcript asks for both, after a renewal.

**Cost.** One more call in the library, the daemon and `mobile`.
