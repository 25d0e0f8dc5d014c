# The simulator failed right behaviour after a purge, a recovery and a pairing

State: fixed

**Found by** the simulator, in [long sweeps](remainders-from-long-sweeps.md). The product is unchanged.

## `lost-edit`: `--traitor` 11000110, 11000232, 11000832, 11000869 and 12001261

**How it showed.** A thief's `wrong-correction` plants a password over the owner's. The owner purges that record on a device that believes it. The owner's password is then gone on every device.

**Cause.** A purge erases a record with its history, where the owner's password then is. The model took a purge to end the values that were shown, and those that the script's own writes had replaced. A planted password is no such write.

**Why nothing is lost.** The owner asked for the purge, the value was in the history of the record that he purged, and the paper key finds it for its 30 days, as after any purge.

**Fix.** A purge also ends a password that its author had in that record's history, under a planting checkpoint that the device uses. In return `lost-edit` requires that the paper key finds it, and `purged` that it is gone.

**Test.** `purge-behind-a-planted-password` failed 20 of 20 seeds. It fails as many if the paper key finds nothing. In 2,400 `--traitor` runs, 600 of them with only `wrong` and `wrong-correction`, no edit is now lost.

## `turns`: 11000609 and 12001444

**How it showed.** A device had not erased a purged value after 17 days, or its newcomer was still joining.

**Cause.** A recovery had left that device out, and it had renewed before it heard. The recovered device did not know its new keys, so the check took it for paired, and chose it to purge and to pair. It then heard that it was out.

**Fix.** The check passes over a device that descends from one that another knows to be out, as it did over one that is out itself.

**Test.** `renewed-stranger-is-left-out-in-turns` failed 7 of 20 seeds.

## `converge`: default seeds 910022, 910205, 11001721 and 12000033

**How it showed.** A restored device that paired a peer's folder again stayed restored, or that folder showed its edits as local-only.

**Cause.** `invite` names a returning folder's earlier keys in the admission, so that nobody waits for them. The simulator's `rejoin` did not. On the real programs the device was refilled in 3 runs of 3.

**Fix.** `rejoin` names them.

**Tests.** `refilled-by-a-folder-that-it-pairs-again` and `restored-just-after-pairing-a-folder-again` each failed 20 of 20 seeds.

## Changed tests

| Check | Change | Why it is as strict |
|---|---|---|
| `lost-edit`, `purged` | A purge ends a password behind a planted one | Only the purger's own history counts, and the paper key must find the value |
| `turns` | No stranger of a removed device is asked to go on | Another device is asked in its place, if one can write |
| `rejoin` | The admission names earlier keys | No check has changed |

**Cost.** Each seed that pairs a folder again signs other bytes.
