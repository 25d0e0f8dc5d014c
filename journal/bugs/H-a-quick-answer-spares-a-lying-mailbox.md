# A lying mailbox stays unconvicted for hours if an honest one brings the edit at once

State: fixed

**Found by** the simulator. The scenario `lying-mailboxes-without-relays` failed 65 seeds of 200, and 61 at 22f47cc. Its last expectation is now this bug's test. It was not run on the real programs.

**How it shows.** Every relay is down, and three mailboxes hide A from B. An honest one brings A's edit within the 30 s in all 200 seeds, so nothing is lost and no read is wrong.
But B has no `server-fault` for the first liar after 3 hours in those 65, and so goes on using it. After 6 hours it has in all.

**Cause,** by three traces. A conviction needs A's receipt for the deposit to reach B. Once B has answered, A owes it receipts only once, by the live path of the moment, and leaves none in the mailboxes.

| Seed | What happened |
|---|---|
| 7 | The receipts went by way of a liar, and never arrived |
| 17 | They were sent before the liar had answered the deposit, so they showed nothing of it |
| 1 | B had the edit live before A deposited anything. Only A's later statement was hidden |

**Fix.** While the relays are lost, an author leaves its receipts in every mailbox, those on standby too, three seconds after a check-in with an edit. They go under a new statement and with a notice, so that peers read them.
That costs six check-ins, so it is done at most every ten minutes.

| Tried | Seeds that failed: on TCP; by datagram |
|---|---|
| Receipts by every live path. Those may all be liars | 13 of 200; 4 |
| In every mailbox, under the statement of the moment. A peer that holds that one is not shown the slot | 5 of 300; 0 |
| Under a new one | 0 of 300; 0 |

**Fixed later.** A list with no relays at first did without. It now does the same while a peer is here: `quick-answer-spares-no-liar-without-relays` failed 38 seeds of 40, and fails none.

**Test.** `lab/sim/scenarios/quick-answer-spares-no-liar.txt`.
