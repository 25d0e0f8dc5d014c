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

**A further fix.** That left an offer that was made in another process to end at `renew` or `recover`, and a model tester found that `paper-key replace` dropped it too, with no word.
All three now repeat it, if this folder wrote it and has since written an edit or an admission. A thief with a copy fails the first test, and one with the locked device the second. A move names the offers that it leaves behind.

**What stays.** Any other offer still ends, as does one on a restored device, or one whose device is recovered from a backup. [Devices stay in touch](an-ended-offer-can-strand-a-device.md) meanwhile, except after the last. If the owner takes his locked device back from a thief and saves an edit before he renews it, the thief's offer is repeated.

**Tests.** `TestARenewedServerStaysInUse`, `TestNewKeysRepeatTheOwnersOffer` and `TestAnOfferFollowsToANewVault` failed before.
