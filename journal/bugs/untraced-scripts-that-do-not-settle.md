# Five scripts in which devices do not settle in time

State: open

**Found by** sweeps of the simulator, whose failures were then shrunk.

**How it shows.** `settle` ends the faults, and its check `converge` fails. None of these is traced, so each may be a known bug or a fault of the model. None was tried on the real programs.

| Script | From | What is wrong |
|---|---|---|
| `no-agreement-beside-checkpoints-1` | `--datagrams --aside --checkpoint 8` 9180156 | The heads differ, in 3 seeds of 12 |
| `no-agreement-beside-checkpoints-2` | the same, 9180362 | The heads differ, in 6 of 12 |
| `removed-device-behind-a-stale-mailbox` | the same, 9180113 | [Traced and fixed](an-offline-removal-is-not-told-by-relay.md) |
| `no-agreement-on-fourteen-mailboxes` | `--rough --mailboxes 14` 9190255 | The heads differ, in 2 of 12 |
| `restored-sponsor-stays-restored` | `--datagrams --turns` 9130381 | A device is still restored, in 12 of 12. Both earlier peers are destroyed and not removed, so this is probably the cost of [waiting for an earlier peer](W-a-newcomer-from-before-the-alarm-refills.md) |

The scripts of two more seeds, 9180123 of the first mode and `--datagrams --copies` 9170061, now pass under those and 12 others. Why is not known, and they have no test.

**Fix.** None was tried.

**Test.** The scripts are in `lab/sim/known`, expected to fail.
