# A recovery waited for the pairing that it had undone

State: fixed

**Found by** a model tester (the operator's tools).

**How it showed.** Pairing a folder again was cut short, a `sync` there left a deposit and could not complete it, and the owner ran `recover --keep-others`. Each `sync` then exited 7, for "a device that it has yet to meet",
and for every peer that had not synced since.

**Cause.** The recovery puts the earlier store back, which never heard of the half-joined identity. That identity's slot passed for a stranger's. A stranger's slot also counts as a sign that any peer has taken new keys,
and that rule did not spare [a folder's own earlier keys](W2-a-device-waits-for-its-earlier-keys.md) at all.

**Fix.** The store that is put back takes the discarded one's link keys as earlier keys of its own. A slot under such a key is no sign of either kind.

**A fix that fell short.** With the keys alone, the device still waited for a peer that stayed away.

**Test.** `TestARecoveryDoesNotWaitForThePairingThatItUndid`.

**Cost.** 32 bytes of stored state. A copy that still runs under the discarded keys is not waited for. They are stored with the recovery, so a kill between putting the store back and that write brings the wait back.
After `--keep-others` the discarded identity stays paired, until the owner removes it.
