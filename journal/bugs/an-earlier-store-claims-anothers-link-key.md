# A thief's word in an earlier store passes a stranger's slot off as the folder's own

State: open

**Found by** a model, by reading, beside [the same with counters](an-earlier-store-hides-a-sleepers-slot.md).

**How it shows.** A peer takes new keys, leaves an edit and sleeps. A thief, who has another device, adds the peer's new link key to that store's list of its own earlier ones. The owner gets the device back and pairs its folder again.
It then takes the peer's slot for its own, and has no doubt about it. Nothing is lost, and the other devices still doubt. The test shows that the key is believed; the rest is by reading.

**Cause.** The list has only public keys, and the new store takes it as it is.

**Not tried.** Keeping only the keys whose private halves the folder has. It erases those once they have done their job, and has none for a pairing that was undone, so its own slots could raise the doubt for a week. A signature by each key, made when it is replaced, would prove it.

**Test.** `TestKnownAnEarlierStoreCannotClaimAnothersLinkKey`, in `internal/vault/recovery/rejoin`.
