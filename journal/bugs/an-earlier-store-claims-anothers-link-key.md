# A thief's word in an earlier store passed a stranger's slot off as the folder's own

State: fixed

**Found by** a model, by reading, beside [the same with counters](an-earlier-store-hides-a-sleepers-slot.md).

**How it showed.** A peer takes new keys, leaves an edit and sleeps. A thief, who has another device, adds the peer's new link key to that store's list of its own earlier ones. The owner gets the device back and pairs its folder again.
It then took the peer's slot for its own, and had no doubt about it. Nothing was lost, and the other devices still doubted.

**Cause.** The list had only public keys, and the new store took it as it was.

**Fix.** The new store believes only the keys whose private halves the earlier one hands it. Whoever has such a half can write that slot anyway.

**The price,** by reading. A key is erased once every peer has heard of its end, and they then know whose slot it was. But the folder has no key of a pairing that was undone. If it is paired once more within a week, that slot passes for a stranger's, and can fail a `sync` until it expires.

**Not chosen.** A signature by each key when it is replaced. A link key only agrees on secrets, and the signing key beside it would prove nothing about it.

**Test.** `TestAnEarlierStoreCannotClaimAnothersLinkKey`, in `internal/vault/recovery/rejoin`, was an expected failure.
