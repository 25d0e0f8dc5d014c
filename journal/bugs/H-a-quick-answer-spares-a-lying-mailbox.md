# A lying mailbox stays unconvicted for hours if an honest one brings the edit at once

State: open

**Found by** the simulator. The scenario `lying-mailboxes-without-relays` failed 65 seeds of 200, and 61 at 22f47cc. Its last expectation is now this bug's test. It was not run on the real programs.

**How it shows.** Every relay is down, and three mailboxes hide A from B. An honest one brings A's edit within the 30 s in all 200 seeds, so nothing is lost and no read is wrong.
But B has no `server-fault` for the first liar after 3 hours in those 65, and so goes on using it. After 6 hours it has in all.

**Cause,** by three traces. A conviction needs A's receipt for the deposit to reach B. Once B has answered, A owes it receipts only once, by the live path of the moment, and leaves none in the mailboxes.

| Seed | What happened |
|---|---|
| 7 | The receipts went by way of a liar, and never arrived |
| 17 | They were sent before the liar had answered the deposit, so they showed nothing of it |
| 1 | B had the edit live before A deposited anything. Only A's later statement was hidden |

**Not tried.** Leave the receipts in the mailboxes after every deposit, also when all peers are here. That costs a check-in at each.

**Test.** `lab/sim/known/quick-answer-spares-a-liar.txt`, expected to fail.
