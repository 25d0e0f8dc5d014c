# A rotted spine stops a device that must look inside it

State: open

**Found by** a test that was written for the [fix of rotted chunks](L7-a-rotted-chunk-is-not-fetched-again.md).

**How it shows.** A bit rots in a checkpoint's spine, on a device one of whose peers has been off since before that checkpoint. Every step fails with "a chunk has rotted", so the device never gets online to fetch it.
Nothing wrong is shown, signed or sent. By a reading, the same holds where the block is of a chain that has forked, since a start reads those.

A save also fails while the spine is rotted, since choosing its key looks there. That ends with the repair, but each try takes the device offline for 5 s.

**Cause.** Each step compares every peer's tips with the history. A tip that lies inside a block can be found only by reading the block, and a failed read fails the step, since the graph has no answer "unknown".

**Tried.** Putting off each reader in turn cured upkeep, reads and the warning about a sponsor. It cannot cure this one. To answer "not held" would report a fork that is none. To answer "held" would hide one, and count edits as synced on a false branch.

**Not tried.** A state in which a device only asks for chunks, and takes in and states nothing else. Or a second copy of each block in the store.

**Test.** `TestASpineThatRotsWhileAPeerIsBehindItIsFetchedAgain`, as a known bug.
