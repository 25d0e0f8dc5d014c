# A removed phone meets a stranger while a slow mailbox is still sending word of its removal

State: fixed

**Found by** the simulator, in a script written to test [the wait for mailboxes](S4-word-of-a-removal-is-dropped.md). The real programs have not been tried.

**How it showed.** A phone is paired and removed while a second device, which has heard of neither, is apart. The remover is then lost. Word of the removal waits in an honest mailbox.
The phone came online, met that device by a relay, and read its new password. It took 5 seeds of 300 with servers up to 400 ms away, and 30 of 300 with up to 1,500 ms.

**Cause.** The wait in `internal/schedule/hearing.go` went by the round trip of the quickest server. And it passed over a mailbox that counted as failing, as one does whose dial takes 8 s or whose answer takes 5.

**Failed fix.** A longer wait alone left 18 seeds of 300, by that second cause.

**Fix.** Strangers wait until 20 s into a round for each mailbox that is open or whose first dial is only late, and for those that wait their turn after an outage. A mailbox that refuses the connection holds up nothing.
The bound counts from the round, not from each step, so a liar cannot add it up.

**Tests.** The scenarios `removed-stranger-beside-a-slow-mailbox` and `removed-stranger-beside-a-late-mailbox` failed 1 and 5 of their 20 seeds before. Both pass 500.
`strangers-meet-beside-a-dripping-mailbox` guards the bound. No script is known that needs the wait after an outage.

**Cost and limits.** Beside a silent or dripping mailbox, honest strangers met within 5 s, and now take longer. They met within 30 s in all 40 seeds for each of five lies, with and without a relay.
A mailbox that needs more than 20 s to be dialled and read is like [one without the word](S4-a-removal-that-the-backup-lacks.md). So is one that needs more than a few seconds on a new connection, later in a round.
A `sync` with a short deadline [waits less](W2-a-short-sync-never-meets-a-stranger.md).
