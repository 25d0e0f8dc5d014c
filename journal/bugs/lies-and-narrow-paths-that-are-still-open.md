# Servers that pass only some traffic, and lies that convict nobody

State: open

**Found by** a model tester, on the real programs of 0.8.0. The first and third were run again after the fix for crowds, and still show. Causes were read, and no fix has been tried.

| What happens | Cause |
|---|---|
| The usual servers pass only greetings or small packets. A password waits behind a 6 kB note for up to ten minutes, beside a standby relay that works | `candidates` in `fetch/source.go` pulls by a standby relay only if the peer was heard there |
| The first three mailboxes show heads and deny the parts. A backlog of over 32 KiB never comes by the other three | `depthOfNews` in `schedule/standby.go` ignores failed fetches |
| Beside such servers, a daemon that is stopped for 1.5 s of every 2.2 opens no standby server for two minutes | Its own late timers count as a crowd |
| A lying anchor, or any mailbox of rank 4 to 6, is never convicted | Receipts of mailboxes on standby are not passed on |
| A mailbox that stops lying before two devices meet is not convicted | Only the latest receipt is kept |
| A clock that was 2.5 days fast puts `stale` off to 5.5 days | `Silence` takes the distance from a date in the future |

**Test.** None yet. The simulator has no server that passes only small packets.
