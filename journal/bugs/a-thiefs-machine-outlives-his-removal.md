# A machine that a thief paired stays in after his removal

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A stolen phone pairs a machine. The laptop hears of that, and removes the phone. The machine is still paired.

**Cause.** A removal leaves in force the pairings that it knows of.

**Fixed in a terminal.** Before it signs, `devices remove` asks about each such device, with no default, and removes those that are not the owner's in the same write.
Apps have `PlanRemoval` and `RemoveDevices` for that.

**What is left.** With `--yes`, or `RemoveDevice` alone, they stay. The command then names them, and does not sync. The owner's pairing and a thief's are the same bytes.
To suspend them all was not built: every device descends from the first, so retiring that one would put out the rest and hold all their edits.

**Tests.** `TestTerminalRemovesADisownedDeviceWithItsSponsor`. `TestRemovingAThiefPutsOutTheMachineThatHePaired`, which nobody is asked in, is expected to fail.
