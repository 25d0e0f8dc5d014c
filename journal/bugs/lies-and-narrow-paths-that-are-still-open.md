# Servers that pass only some traffic, and lies that convict nobody

State: open

**Found by** a model tester, on the real programs of 0.8.0. Three faults beside servers that pass only small packets [are fixed](servers-that-pass-only-small-packets-hide-the-one-that-works.md). The causes of the rest were read, and no fix has been tried.

| What happens | Cause |
|---|---|
| A lying anchor, or any mailbox of rank 4 to 6, is never convicted | Receipts of mailboxes on standby are not passed on |
| A mailbox that stops lying before two devices meet is not convicted | Only the latest receipt is kept |
| A clock that was 2.5 days fast puts `stale` off to 5.5 days | `Silence` takes the distance from a date in the future |

**Test.** None yet.
