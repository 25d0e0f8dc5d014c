# A pairing that version 1 began kept the earlier store out of reach

State: fixed

**Found by** a model tester (the operator's tools), and repeated with the programs of f97c062.

**How it showed.** f97c062's `join` was killed in a folder that held a vault, and Keystead was then upgraded. `backup` and `recover` said that the device had not received the vault, which lay beside it as `kept-*.db`.
With no other device left, nothing could reach it.

**Cause.** [An earlier store stands in](L6-pairing-again-hides-the-only-copy.md) only if the new one names it. Version 1 took over the folder's own edits, and noted neither the store nor its keys.

**Fix.** A store that is not named stands in for `backup` and `recover` if it is of version 1 and of the same vault, and has every edit that the new store has to hand over. A recovery therefore drops none of those.
Version 1 also left its earlier store after a pairing that finished, so there can be several. A store does not know of its successor, which orders them; if neither knows the other, the times in their names do.
If any kept store is damaged, one that is not named is not used, since the damaged one may be the latest.

**Tried and dropped.** Reading such a store with the new one's keys. The new store had none of them, and a read with only some could show an old password. Reads are refused, as they were by f97c062, until `sync` or `recover` ends the pairing.

**Tests.** `TestAFolderThatVersion1BeganToPairAgainIsBackedUpAndRecovered` and `TestAnOlderStoreOfVersion1DoesNotPassForTheLatest`, on `testdata/paired-again-1`.

**Cost.** None to other folders. No format changed.
