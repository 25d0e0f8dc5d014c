# A move dropped an edit that a restored device had parked

State: fixed

**Found by** a model tester, on the real programs, by trying some fifty things that an owner can do after a restore.

**How it showed.** Back up a laptop's disk, and sync any one edit. With the phone off, change a password; `sync` says that it is left for the others. Put the disk back, run `paper-key replace`, and let the phone follow.
The password was on neither device, applied or held. After the one acknowledgement every command exited 0.

**Cause.** The laptop had fetched the edit from its own slot, and [parked](../a-slot-is-left-only-when-all-is-kept.md) it until the phone should bring its parent. A move takes what the records show, and they do not show a parked edit.
The phone follows without reading the old vault's mailboxes, so it brought only the parent. An edit of earlier keys that waited for its held copy was dropped likewise.

**Fix.** The records that a move, or a follower, takes along include those edits, as held, with their attachments.
Writing their held copies in the old vault first would have needed a device that is still paired there, and would have left them behind if the move was declined.

**Test.** The transcript `move_parked.txt`. It failed before.
