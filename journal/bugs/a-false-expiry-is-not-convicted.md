# A mailbox that claims an early expiry is not convicted

State: limit

**Found by** a model. It was shown in the simulator only.

**How it shows.** A mailbox lists a fresh deposit in its receipt, and leaves it out or shows it as expired. The reader gets the edit elsewhere, but raises no `server-fault`.

**Cause.** The receipt is true, and the claim of expiry is not signed.

**Why it is a limit.** An honest mailbox whose clock jumps eight days ahead expires the same deposit, and gives the same answer. Signing the date of expiry would not part them: the liar signs the date that the wrong clock would.
A conviction must be a proof that anybody can check, and no signature proves what time it was. A mailbox can also always stay silent, which gains it as much.

**The safe side.** The device logs the answer, counts that mailbox as unread for the peer, so that `sync` does not exit 0 on its word, uses another, and asks again. Nothing was fixed.

**Tests.** `TestDepositThatExpiresEarlyIsLoggedAndBlamesNobody`, `TestADepositThatExpiresEarlySpeaksForNobody`, and the scenario `false-expiry-is-not-believed`, which replaces one that wished for a conviction.

**Second reading.** A model that wrote none of this finds that it is a limit. A liar can run the honest program under a wrong clock. The mailbox counts as unread in both, so the lie gains no more than silence.
