# Four leads on records

State: fixed

**Found by** model testers, on 0.6.0. None had been reduced. They were tried again, and needed no new fix.

| Lead | Result |
|---|---|
| A value that crossed a purge left the history | No such report in 54 runs under load. The likely cause was [erasing by a clock](../what-an-edit-has-seen.md). Test: `TestWhatAnEditHasSeen` |
| The export lacked earlier values, in 28 of 107 runs | In none of the 54. It had [been fixed](export-omits-old-values-that-history-lists.md) |
| A purged record came back after a recovery from an older backup | It does not in `TestARecoveryFromBeforeAPurgeBringsNoRecordBack`. The lead's purge was by 0.4.0, which was not tried |
| Scripts through the library ended with different heads | In all 8 such scripts of 66, one device was suspended, and said so. Its sponsor had been paired again by a third that had not heard of it |

The 54 runs were on three builds, and 8 went by bundle alone. Each report of a lost or wrongly undone value was traced, and was the checker's:

- In three runs, `purge --now` met a full disk, said that the purge was saved, and exited 1. The checker took it for refused. So it did an attachment whose daemon was killed before it answered.
- One undo took back an edit whose value an earlier undo had put back. Another left a conflict with a removal that had not seen the value.

**Cost.** None.
