# A device can be cut off when its only servers were offered under keys that are renewed

State: open

**Found by** a model tester, as what [an earlier fix](a-renewed-home-server-strands-its-devices.md) leaves.

**How it shows.** A vault has no list, and one device has offered servers by `servers own`, or by a daemon that is now stopped. That device is renewed. Another that hears of this before the offer is made again leaves those servers, and so never hears of it.
Its `sync` fails and says that no mailbox is in use. A sync on one network, a bundle, or `servers own` with the same file on that device ends it.

**Cause.** An offer ends with its signer's keys, so that a thief's ends with his removal.

**Not tried.** A device with no other server could go on asking the ended ones. Or `renew` could show the offer, and ask whether to repeat it.

**Tests.** `TestAnOfferMadeByHandOutlastsARenewal` is expected to fail.
