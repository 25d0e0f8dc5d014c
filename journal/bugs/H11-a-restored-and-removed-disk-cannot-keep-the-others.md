# A restored disk that had been removed could not recover and keep the others

State: fixed

**Found by** a model, on the real commands. Nothing was lost.

**How it showed.** A peer had removed a device, whose folder was then put back from an older copy. `recover --keep-others` was refused there, also with `--no-sync`, with advice to sync first.
Plain `recover` worked, but removes every other device.

**Cause.** A restored device must be refilled before its old keys are removed, or what it has forgotten is held. But no peer refills a device that is out.

**Fix.** Only a device that is still paired is refused. One that is out recovers, and goes on saying that it is an older copy until a peer has refilled it under its new keys.
The edits that it had forgotten are then held until the owner accepts them. That is the [limit](../../docs/security.md#limits-that-no-design-removes) of any restored disk that takes new keys before it has synced.

**Not chosen.** The paper key could repeat the peer's cut, which covers those edits. It would then vouch for edits that the owner has not seen here, on the word of a remover that may be a thief.

**Test.** `recover_restored_and_removed.txt`, which failed before.
