# A folder that two earlier releases had written was called damaged

State: fixed

**Found by** a model that read every write to `peers.Peer`, and then shown with the real programs.

**How it showed.** A release that stored format 1 made a vault of two or more devices. One of 0.4.0 to 0.6.0 upgraded a folder of it. Then 0.7.0 or later opened that folder.
It said that the store was damaged, and salvaged it if it could. The device then counted as restored, and raised an alarm. One stored sample did not open at the first try at all.

**Cause.** 0.7.0 gave the key 61 of a peer's stored state to `Rotted`, a bool. An embedded struct already had that key for `OldActs`, a number, which is set only in a vault that began in format 1.
The encoder silently prefers the outer field. So the number could not be read, and with it the whole state. A test compared the keys of the state's top level, but not those of a peer's.
Every test of upgrading went from one release straight to today's.

**Fix.** `Rotted` reads a number as false. Nothing that is written changes. `OldActs` has not been stored since 0.7.0, and now says so: after a start a peer is taken to lack the acts of format 1 until its roster is this device's, which is the cautious side.

**Not taken.** A new key for `Rotted`. That changes the stored format, and 0.7.0's `true` would still have to be read.

**Tests.** `TestAFolderOpensThatAnEarlierReleaseHasUpgraded` runs the real programs. It failed before, as did `TestWhatEachReleaseKeptUnderTheKeyOfRottedIsRead` and `TestEachKeptFieldHasAKeyOfItsOwn`.
