# One lost page of chunks refused the whole folder

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After history had been erased, a zeroed page of the table of chunks made every command fail, `recover` too, even with a peer. Another tester showed that a rotted spine stopped a sole device's saves, backups and recovery for good.

**Cause.** The history reads the spine's chunks, and a failed read fails the step or the load.

**Fix.** Those chunks are stored twice. If both copies are lost, the base is [stranded](../a-lost-base.md), and the device goes on without its spine. That also ends the wrong `local-only` marks and failed steps of a device that waited for a block.

**Test.** `TestAFolderOpensWithoutItsChunks`, `TestALostPageOfChunksCostsNoRecord` and `TestASoleDeviceGoesOnWithoutAnyChunkOfItsBase`. The first now zeroes the chunks alone: a removal has the same bytes as a block of the spine, so zeroing each page with those took the act and its spare too.

**Cost.** A spine that is lost in both copies raises `restored`, where it was fetched quietly.
