# A machine that a thief paired stayed in, with no doubt, after his removal

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A stolen phone pairs a machine. The laptop hears of that, and removes the phone. The machine is still paired.

**Cause.** A removal leaves in force the pairings that it knows of.

**Fixed in a terminal.** Before it signs, `devices remove` asks about each such device, with no default, and removes those that are not the owner's in the same write.
Apps have `PlanRemoval` and `RemoveDevices` for that.

**Fixed for the rest.** With `--yes`, or `RemoveDevice` alone, the removal is signed at once, since the thief may be waiting. Each such device is then the doubt `unvouched` on the remover, until `devices approve` or `devices remove` names it: reads warn, and `status --check` exits 7. The same goes for `--paper` in a script with no `--keep`. See [silence means no](../silence-means-no.md).

**The machine stays paired meanwhile.** To suspend them all was not built: every device descends from the first, so retiring that one would put out the rest and hold all their edits.

**Tests.** `TestTerminalRemovesADisownedDeviceWithItsSponsor`, and the transcript `thief_leftovers.txt`. `TestRemovingAThiefPutsOutOrDoubtsTheMachineThatHePaired` replaces an expected failure, which asked that the machine be out with nobody asked.
