# A disk that was put back can show an old password with no sign

State: open

**Found by** a reading of two fixes: [W2](W2-sync-exits-0-while-behind.md) and [lagging peers](W2-lagging-peer-is-looked-for-elsewhere.md) name these as left.

**How it shows.** A whole disk is put back, with the second copy of the head.

- The last edits went by relay, and both daemons were then killed. The mailboxes show nothing newer, so `sync` has no sign until the peer has synced.
- The copy is from before a change of servers. The device waits up to six hours, and is never found if its list is more than three back or those mailboxes are gone.

**Cause.** A device brings its slot up to date only when it goes offline in good order, or in a `sync` that a peer does not answer. It visits the mailboxes of earlier lists every six hours.

**Tried.** Nothing beyond those fixes.

**Test.** `lab/sim/known/restored-after-two-kills.txt`, `restored-to-an-old-list.txt` and `restored-four-lists-back.txt`.
