# A disk that is put back whole can sync without its own left edit

State: open

**Found by** the simulator's check of left edits. It was filed as a limit, until [a second reading](../own-slots.md#a-second-reading-of-that-limit).

**How it shows.** An edit is left, and its author's whole disk is put back. While no mailbox answers and a peer does, `sync` exits 0 on both, and `get` gives the old value. The edit comes, with an alarm, once a mailbox answers within its week.

**Cause.** Nothing on that disk or at that peer is newer than the image, and a peer's answer is enough for `sync`.

**A fix that was not taken.** `sync` could fail in any process that has not read its own slots since it started, and on a peer to which such a process answers. Letters already say that. But then no `sync` without a daemon succeeds on a network with no internet, or by relay while the mailboxes are away, although all devices agree.

**Test.** `lab/sim/known/a-restored-disk-syncs-without-its-left-edit.txt` is expected to fail. `new-servers-abandon-no-unread-slot` holds that the edit is not lost.
