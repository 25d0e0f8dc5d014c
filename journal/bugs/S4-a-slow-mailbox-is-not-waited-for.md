# A removed phone meets a stranger while a slow mailbox is still sending word of its removal

State: open

**Found by** the simulator, in a script written to test [the wait for mailboxes](S4-word-of-a-removal-is-dropped.md). The real programs have not been tried.

**How it shows.** A phone is paired and removed while a second device, which has heard of neither, is apart. The remover is then lost. Word of the removal waits in an honest mailbox.
The phone comes online, meets that device by a relay, and reads its new password. It took 1 seed of 100 with servers up to 400 ms away, and 11 of 100 with up to 1,500 ms. With 100 ms, none of 1,000 did.

**Cause.** The wait in `internal/schedule/hearing.go` ends at a time that is set when it begins: 2.2 s in the traced seed. That mailbox had a round trip of 760 ms. It had shown its slots, and the reply with the removal came 0.65 s too late.
The outcome is that of [a removal which no mailbox has](S4-a-removal-that-the-backup-lacks.md).

**Not tried.** Putting the deadline off while a mailbox goes on answering. That needs a bound, or a liar could keep two honest strangers apart.

**Test.** `lab/sim/known/removed-stranger-beside-a-slow-mailbox.txt`.
