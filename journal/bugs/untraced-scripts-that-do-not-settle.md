# Scripts in which devices do not settle in time

State: open

**Found by** sweeps of the simulator, whose failures were then shrunk.

**How it shows.** `settle` ends the faults, and its check `converge` fails. None was tried on the real programs.

| Script | From | What is wrong |
|---|---|---|
| `no-agreement-beside-checkpoints-2` | `--datagrams --aside --checkpoint 8` 9180362 | Late in 3 seeds of 20. In the one traced, a copied device at 64 kbit/s spends 70 kB on three mailboxes' heads, and as much on five peers' letters, before the 42 kB that it lacks. It is a case of [slow paths](H5-late-on-slow-paths.md) |
| `removed-device-behind-a-stale-mailbox` | the same, 9180113 | [Traced and fixed](an-offline-removal-is-not-told-by-relay.md) |
| `restored-sponsor-stays-restored` | `--datagrams --turns` 9130381 | [It waits rightly, and now says for whom](W-a-restored-device-waits-for-keys-that-are-gone.md) |

The script of one more seed, `--datagrams --copies` 9170061, now passes under that and 12 others. Why is not known, and it has no test.

**Measured again for 0.9.0.** Two scripts passed under their own seeds on 0.8.0 (4a2f7737) and failed on the way to 0.9.0, so both builds ran the same seeds. Neither difference is more than chance could give, though a small rise is not ruled out.

| Script | Failing seeds, 0.8.0 | 0.9.0 | With a longer limit, 0.9.0 | Without the late device's slow link, 0.9.0 |
|---|---|---|---|---|
| `no-agreement-beside-checkpoints-2` | 81 of 300 | 95 of 300 | 40 seeds of 40 agree within 106 s; about 42 s are allowed | 0 of 40 fail |
| `restored-device-is-late-on-a-slow-link`, shrunk from 9180123 of the first mode | 0 of 80 | 1 of 80, and seed 9180123 | those two agree within 68 and 85 s; 58 s are allowed | both agree within 6 s |

The first 100 seeds of the first script suggested a regression, with 23 failures against 37. The next 200 gave 58 on each build.

Both are cases of [slow paths](H5-late-on-slow-paths.md): a device with an old disk catches up at 64 kbit/s.

- In seed 9180362 of the first, the device has begun to fetch a deposit when its peers' letters fill its link, and it closes that mailbox's path. The one relay that it keeps brings more letters and no page. It dials afresh 14 s later, and waits 8 s more for a mailbox's heads.
- In the second, each mailbox's heads take 9 s or more to come, and ranges wait behind them. The device gives up paths and pulls whose answers are only queued. In seed 46 it asks one peer for a part of 54 kB, and then starts on another peer's.

**Fix.** None was tried.

**Test.** The scripts are in `lab/sim/known`, expected to fail. `restored-device-is-late-on-a-slow-link` fails too seldom for that. It is kept in `lab/sim/testdata`, and no test runs it.
