# A locked device calls a removed device's purged attachment local-only

State: fixed

**Found by** the simulator (`--tangles` 7101465). A model tester then saw what reads as the same fault on the real programs, with a file that the owner had discarded (`thiefs-discarded-file-is-local-only-for-a-week`).
There `sync` exits 4 until the device erases, a week later. Unlocking between syncs does not help. That case was not traced, and passes with the fix.

**How it shows.** A removed device attaches a file and purges the record. One device gets the file, and its peer does not. The owner accepts the purge. While the first device is locked, it counts one edit as local-only.
Nothing is lost, and the count is right once it is unlocked.

**Cause.** A checkpoint leaves out a held attachment both when it was purged and when no device could fetch it. Only the records tell which (`stillNeeded`), so a locked device takes the cautious answer.

**Considered, and not built.**

| Cure | Why not |
|---|---|
| Store the answer while unlocked | It holds only until the records change, and a device that stays locked never has it |
| Take a settle over the edit as proof that nothing of it is needed | A peer that has given the attachment up as lost signs one too. The only copy would then show as synced |
| Have a checkpoint list what it left out as lost | This would work. It needs a new field that each checkpoint inherits, and one by 49c67af would leave the list unknown from then on |

**Fix** (`stillNeeded`). A checkpoint [no longer leaves anything out as lost](L3-an-old-word-gives-up-a-file-that-came-since.md), and says so in a flag. What it does not name is then in none of its values, which is the answer that the records gave.
Nothing has to be inherited: 49c67af kept a held value when it left out the chunks, so the next checkpoint names them again. Under a checkpoint without the flag, a locked device still takes the cautious answer.

**Tests.** The scenario `locked-beside-a-purged-attachment` failed 14 of 300 seeds, and now none. It gets 150, of which 7 fail without the rule. `TestADiscardedAttachmentIsNotNeeded`.

**Cost.** One flag in a checkpoint.
