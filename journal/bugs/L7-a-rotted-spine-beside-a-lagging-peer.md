# A rotted spine stops a device that must look inside it

State: fixed

**Found by** a test that was written for the [fix of rotted chunks](L7-a-rotted-chunk-is-not-fetched-again.md).

**How it showed.** A bit rots in a checkpoint's spine, on a device one of whose peers has been off since before that checkpoint. Every step fails with "a chunk has rotted", so the device never gets online to fetch it.
Nothing wrong is shown, signed or sent.

A save also fails while the spine is rotted, since choosing its key looks there. That ends with the repair, but each try takes the device offline for 5 s.

**Cause.** Each step compares every peer's tips with the history. A tip that lies inside a block can be found only by reading the block, and a failed read fails the step, since the graph has no answer "unknown".

**Tried.** Putting off each reader in turn cured upkeep, reads and the warning about a sponsor. It cannot cure this one. To answer "not held" would report a fork that is none. To answer "held" would hide one, and count edits as synced on a false branch.

**Fix.** There is a third answer: that the peer has not spoken. While a block is rotted, a stored statement counts without its tips inside that block, so it acknowledges nothing by them.
A new statement with such a tip is passed over, as if it had been lost on the way. Both are compared in full once the block is back (`replica/rot_tips.go`).

**Limits,** by a reading. A request from the lagging peer itself still fails a step while the block is rotted, and so delays the repair. A block that each start reads [is stored twice](L7-rot-in-a-block-that-a-start-reads.md).

**Test.** `TestASpineThatRotsWhileAPeerIsBehindItIsFetchedAgain`, which was expected to fail. It now also brings the lagging peer up to date.

**Cost.** A fork that only such a statement shows is flagged with the first one after the repair.
