# A restored device waits for the old keys of a folder that was paired again

State: fixed

**Found by** the simulator, in default seeds 11001710 and 11001721.

**How it shows.** B pairs C's folder again. A has not heard of that, is restored, removes B, and pairs B's folder again. A then stays restored, so its `sync` fails. Removing C's old keys should end that, as removing any last earlier peer does.

**Cause.** [A newcomer does not refill its sponsor](W-newcomer-refills-a-restored-sponsor.md), unless its folder was a paired peer's. B was removed, so its folder counts as a newcomer. The only earlier peer is C under keys that nobody has.
To A that is a peer which is switched off and may hold its lost edits.

**The second seed was [the simulator's fault](C2-the-simulator-misjudges-a-purge-a-stranger-and-a-pairing.md).** Its `rejoin` did not name the folder's earlier keys in the admission, as `invite` does.

**Not taken,** by reasoning. Counting a removed device's folder would let it end the state while C, were it only away, has the lost edits.
Only the removed B vouches that C has new keys, and a thief at B could say the same of a C that is switched off. So the wait is a limit, which only the owner can end.
Pairing C's folder again from A does not end it, in the simulator.

**Fix.** The wait is right, but the owner could not see for whom. The doubt now names the devices, and gives the command that removes them. It is the same when all earlier peers are destroyed, and the device pairs a new one.
The simulator's `settle` removes just those that are named, if all are gone, and then requires that the state ends.

**Tests.** The scenarios `restored-names-keys-that-are-gone` and `restored-sponsor-names-its-dead-peers`, and `TestARestoredDeviceNamesThePeersThatItWaitsFor`.
`restored_until_gone_keys_are_removed.txt` shows the way out on the real commands.
