# A thief's word in an earlier store hid a sleeper's slot

State: fixed

**Found by** a model, by reading [an earlier fix](devices-that-are-all-paired-again-doubt-a-sleeper.md), and shown in a test.

**How it showed.** A thief has a device for a while, and writes to its store. The owner gets it back, removes it and pairs the folder again. A peer that sleeps has left an edit which the new keys cannot open, and the device has no doubt `unopened`.

**Cause.** The new store took from the old one, for each peer, a counter up to which its slot was old news. Nothing proved that: a stored statement's signature is not checked when it is read, and the counters of stores before it were bare numbers.

**Fix** (`servers/unread/former.go`). It takes the peer's signed statement instead, checks the signature, and counts it only once its own history has all that the statement names.
A bare counter is kept only for keys that the folder has, since whoever has those can write that slot anyway.

**Not chosen.** Carrying nothing over, which brings back the false doubt that the earlier fix ended.

[The list of the folder's earlier link keys](an-earlier-store-claims-anothers-link-key.md) was mended later.

**Test.** `TestAnEarlierStoreCannotExplainAwayASleepersSlot` failed in each of its three cases: a counter, a forged statement, and a true one whose edits are missing.
