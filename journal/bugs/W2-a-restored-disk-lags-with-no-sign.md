# A disk that was put back can show an old password with no sign

State: fixed

**Found by** a reading of two fixes: [W2](W2-sync-exits-0-while-behind.md) and [lagging peers](W2-lagging-peer-is-looked-for-elsewhere.md) name these as left.

**How it shows.** A whole disk is put back, with the second copy of the head.

- The last edits went by relay, and both daemons were then killed. The mailboxes show nothing newer, so `sync` has no sign until the peer has synced.
- The copy is from before a change of servers. The device waits up to six hours, and is never found if its list is more than three back or those mailboxes are gone.

**Cause.** A device brings its slot up to date only when it goes offline in good order, or in a `sync` that a peer does not answer. It visits the mailboxes of earlier lists every six hours.

**Fix.**

- Two seconds after an edit, its author brings its slot up to date in the first usual mailbox that works. It does so too 10 s into a round, if an earlier run did not.
- A device that hears of a new list visits the old mailboxes at once. Its head there carries the later lists and their signers' admissions, so a restored device follows them with nobody online.
- Lists more than three back take turns to be visited, eight at a time, which keeps those heads from expiring.

**Tried first.** Writing to all three mailboxes, and on every device that had received anything: an edit with two of five online went from under 41 kB to 74.
Standing connections to the old servers were not taken: an owner who leaves a server does not expect that.

**Left.** No sign can exist if every old mailbox is gone, or if the author is killed within the two seconds and stays off; closing that would make every edit wait for a mailbox.
A shorter wait would only narrow the gap: the peer has the edit by relay before any mailbox can have stored a sign of it, and the kill can fall between.
If the later lists and admissions pass 32 KiB, or no device has been online for seven days, the restored device waits for the next visit.

**Later.** A device whose servers have all failed for two minutes, or in a `sync`, now reads all six mailboxes of its earlier lists, since its peers' present list may share one (`restored-with-its-old-servers-gone`, which failed 20 seeds of 20).
My first try timed that from the round. Finding itself restored begins a new one, so the device left the mailbox before it had fetched anything, in 11 seeds of 20. If the lists share nothing, the limit stands.

**Tests.** The scenarios `restored-after-two-kills`, `restored-to-an-old-list`, `restored-four-lists-back` (now in 30 s, not 13 hours) and `restored-and-forwarded`. Each failed before.
In about one seed of four the first gets the password from a deposit, made because the acknowledgement was late. So it asks for the password or the alarm, and each of 400 seeds has one of them.

**Changed tests.** `TestCosts` allows the cost below: one mailbox flush for an edit with all online (it was none), 9 signatures for 8, and when six return, 56 for 50 and 215 checks for 190 (53 and 199 measured, with the [receipts at a wake](W4-split-of-online-devices-is-unproved.md)).

**Cost.** One check-in after each edit or burst, at most every 2 s: an edit with five online went from 17 to 18 kB. A vault that has had many lists visits up to 33 old mailboxes every six hours, not 9. The format is unchanged.

**The two seconds.** The author now writes its slot as soon as every peer that is here has answered, and waits two seconds only for one that has not. `restored-after-a-quick-kill` failed 20 seeds of 20, and now none.
Writing at the save was tried first. That slot echoes no answer, so the restored disk raised no alarm, and three older scenarios failed.
What is left is the time that one check-in travels. A burst of edits now costs a check-in for each answer, with one outstanding at a time, where it was one in two seconds. `TestCosts` is unchanged.
