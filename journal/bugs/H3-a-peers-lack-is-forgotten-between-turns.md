# `attachment rm` did not end the wait for a lost file when devices took turns

State: fixed

**Found by** a model tester (the fixes to restores and rot): `attachment-rm-never-ends-the-wait-in-turns`. It came with [the rule for lost chunks](L3-a-silent-holders-attachment-is-taken-for-lost.md), and was in no release.

**How it showed.** Ten rounds after `attachment rm`, with every device syncing in each, `sync` still exited 7.

**Cause.** A chunk is lost once every peer's latest letter asks for it, and letters were kept only in memory. `sync` had them, but was locked and so wrote no checkpoint. The next unlock had none.

**Fix.** When a letter asks for all that is missing here, the device stores a digest of the peer's statement and of the missing chunks. It stands for that letter until either changes.
Storing the list itself would have made the state grow with an attachment's size.

**Test.** The scenario `lost-attachment-removed-in-turns` failed 20 seeds of 20 before. The tester's script passes in its second round.

**Cost.** One optional field in a peer's stored state, only while chunks are missing. Nothing changes on the wire.
