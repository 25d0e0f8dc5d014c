# `purge --now` takes a device's confirmed edits out of the mailboxes

State: open

**Found by** a model, as what [the fix for checkpoints](a-checkpoint-drops-a-confirmed-left-edit.md) leaves on purpose.

**How it shows.** An edit is left, and every device confirms it. Its author runs `purge --now`, for any record. If every device is then lost or put back to before that edit, it is gone, within the week that `sync` named.

**Cause.** A page may have a value that was purged, and a restored disk would fetch that again. Once the history is erased, a device knows only the last number in each page. So it drops all that lie under its final line.

| Option | Verdict, by reasoning |
|---|---|
| Keep them all the same | The edit is safe, but `purge --now` is the owner's order to destroy what this device could bring back |
| Note at the purge which revisions have that record | Pages group up to 256 revisions, so the edit often shares one with such a value. A later page is of use only as held values, once a page before it has gone |
| Leave the new checkpoint in their place | Both promises hold. It uploads the whole vault to each mailbox after every final purge, and a vault above the quota gains nothing |

This is a trade and no limit. A backup after `purge --now` closes the gap.

**Test.** `TestAFinalPurgeKeepsAnotherRecordsLeftEdit` is expected to fail.
