# At a very small quota, a deposit that was refused is sent again for ever

State: open

**Found by** the simulator, in default seeds 41100007 and 41102757. The shrunk scripts fail at 0.5.0 too. It was not tried on the real programs.

**How it shows.** Mailboxes allow 48 kB, there have been several removals, and a peer is gone for good. A device writes its slots 400 to 2,900 times in an idle hour, and shows `server-refusal`. No check of contents fails.

**Cause.** In both traces a check-in carries more than the quota has left, and the mailbox refuses those parts. The device writes its slots again with what is held, and 26 s later tries the same parts.
That wait never grows. Each try also wakes a removed device, which fetches its dismissal again. Why the device thinks that the parts fit was not traced.

**Not tried.** Doubling the wait, which would also delay the use of a mailbox that has room again.

**What to do.** Raise the quota. At 96 kB and at the default, both scripts pass 10 seeds of 10.

**Test.** `lab/sim/known/refused-deposit-is-sent-again.txt`.
