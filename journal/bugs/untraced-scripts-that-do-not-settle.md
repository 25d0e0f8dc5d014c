# Scripts in which devices do not settle in time

State: open

**Found by** sweeps of the simulator, whose failures were then shrunk.

**How it shows.** `settle` ends the faults, and its check `converge` fails. None was tried on the real programs.

| Script | From | What is wrong |
|---|---|---|
| `no-agreement-beside-checkpoints-2` | `--datagrams --aside --checkpoint 8` 9180362 | Late in 3 seeds of 20. In the one traced, a copied device at 64 kbit/s spends 70 kB on three mailboxes' heads, and as much on five peers' letters, before the 42 kB that it lacks. It is a case of [slow paths](H5-late-on-slow-paths.md) |
| `removed-device-behind-a-stale-mailbox` | the same, 9180113 | [Traced and fixed](an-offline-removal-is-not-told-by-relay.md) |
| `restored-sponsor-stays-restored` | `--datagrams --turns` 9130381 | [It waits rightly, and now says for whom](W-a-restored-device-waits-for-keys-that-are-gone.md) |

The scripts of two more seeds, 9180123 of the first mode and `--datagrams --copies` 9170061, now pass under those and 12 others. Why is not known, and they have no test.

**Fix.** None was tried.

**Test.** The scripts are in `lab/sim/known`, expected to fail.
