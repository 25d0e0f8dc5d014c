# A request to retire that a restore brings back is answered

State: open

**Found by** a model tester, on the real programs, twice in two runs. With the mailbox up, the edit came.

**How it shows.** A laptop asks to retire, and its disk is imaged while nobody has answered. The owner cancels, and leaves an edit in the mailboxes. The image is put back whole.
While the mailboxes are out of reach, it meets the NAS, which signs the removal, and `retire` erases it. The NAS shows the old password with exit 0, and the edit is never read.

**Cause.** A leaver [reads its mailboxes before it asks](a-restored-leaver-abandons-its-slot.md), but this request is older than the edit. The heir signs without having read them, and then [nobody reads that slot](a-lost-devices-left-edit-is-never-read.md).

**What would fix it,** by reasoning: an heir that signs only after reading enough mailboxes, where it would find the cancelling. So would a fix of that other bug. Neither was tried.

**What to do.** After a restore, let `sync` reach the mailboxes before the device meets another.

**Test.** `lab/sim/known/a-restored-request-to-retire-is-answered.txt` is expected to fail.
