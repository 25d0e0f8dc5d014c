# A restore that crossed an emptied trash lost the record's old passwords

State: fixed

**Found by** a reading of the [fix for restores](L8-emptied-trash-wipes-a-restored-record.md), which named it as left.

**How it showed.** A record was restored on one device while another emptied its trash. Its present values came back, held, and its history did not. Nor did a password that was replaced just after the restore.

**Cause.** A restore wrote reserves of the present values alone, and a later write to a field dropped its reserve.

**Fix.** A restore also writes a [past reserve](../../docs/spec/records.md#reserves) of every value of each field. [The decision](../restores-and-purges.md#old-values) has the other ways.

**Tests.** `reserve_past_test.go`. Four of its five tests failed until the history listed past reserves.

**Changed test.** `TestAReserveGoesWithItsValue` required that no reserve keeps a replaced password. A past reserve now does, so it requires that the plain reserve has gone, and that both kinds have once the record is deleted.

**What is left.** Old attachments have no reserve: the restoring device could be the last to hold their chunks, and the owner has no command to give up waiting for an old one.

**Cost.** A restored record's old field values are stored twice until it is deleted. Not measured.
