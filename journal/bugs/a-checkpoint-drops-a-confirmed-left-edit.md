# A checkpoint drops a confirmed edit from the mailboxes before its week has ended

State: open

**Found by** a model tester, on the real programs, in the change that keeps confirmed pages in their slot. Release 0.8.0 loses the edit too.

**How it shows.** An edit is left, and its reader confirms it. Any device then purges another record, or saves 1,100 times, or the author runs `renew`. Both disks are put back to before the edit. It is on no device, and `get` gives the old value.

**Cause,** by reading. A checkpoint raises the floor over all edits, and `isWorthKeeping` keeps only pages above it, so that no purged value stays in a mailbox. The case of `renew` was not traced.

**Not tried.** Keeping the pages that have nothing of a purged record, or all of them if the checkpoint follows no purge.

**Test.** `lab/sim/known/a-purge-drops-a-confirmed-left-edit.txt` is expected to fail.
