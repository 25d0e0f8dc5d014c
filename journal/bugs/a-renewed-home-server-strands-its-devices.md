# Renewing the device that serves its vault cut the others off

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A NAS runs `daemon --serve`, and is its vault's only server. After `renew` there, a laptop that was connected from elsewhere never synced again: it said that no mailbox is in use. No edit was lost, but only the local network or a bundle ended that.

**Cause.** An offer of servers ends with its signer's keys, and the daemon repeated it up to ten seconds later. A device that heard of the renewal meanwhile left the only server by which it could hear of the new offer.

**Fix.** A renewal repeats, in the same write, the offer that this process has made.

| Not chosen | Why |
|---|---|
| Repeat the offer that the history has | A thief of the old keys may have made it, and renewing must shut him out |
| Have the daemon offer again at once | It would still race with the news of the renewal |

**What stays.** A `renew` while the daemon is stopped, a `recover`, or an offer that was made by hand in another process still ends the offer until it is made again. [A later fix](an-ended-offer-can-strand-a-device.md) keeps devices in touch meanwhile.

**Tests.** `TestARenewedServerStaysInUse` failed before.
