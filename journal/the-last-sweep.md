# The last sweep before 0.8.0

A model ran fresh simulator seeds, the black-box cases and the harnesses of restores once more. **It found no new loss, no false "synced" and no failure of `authentic`.**
The machine had a load of 300 to 700 on 32 cores throughout, so it ran fewer than planned: 7,370 of 10,000 seeds, and 46 and 25 of 100 runs for two harnesses.

## The simulator

Each of 19 kinds of script took seeds from its own block of 2,000, from 7310000 on. There were 1,150 runs at `43b30dbc`, 3,590 at `c0b45ac1` with the change to `settle` below, and 2,630 at `7e2a5213`.

| Kind | Seeds | Failed |
|---|--:|--:|
| default | 1,050 | 4 |
| `--thieves`; `--tangles` | 1,040 each | 0 |
| `--upgrades` | 640 | 0 |
| `--turns` | 490 | 1 |
| `--copies` | 420 | 0 |
| `--traitor statements,checkpoints`; `--phones` | 350 each | 0 |
| `--rough` | 280 | 1 |
| `--thieves --midway` | 240 | 1 |
| `--aside` | 210 | 1 |
| `--datagrams`; `--checkpoint 2` | 210 each | 0 |
| `--tangles --midway` | 160 | 1 |
| `--thieves --rough`; `--phones --rough`; `--gateways`; `--mailboxes 14` | 140 each | 0 |
| `--midway` | 120 | 0 |

| Seeds | Check | It passes | Verdict |
|---|---|---|---|
| 7310108, 7310785, 7310847 | `converge` | without a link of 64 kbit/s, or with one or two minutes more | [Slow paths](bugs/H5-late-on-slow-paths.md). Only the first was shrunk and its trace read |
| 7332370 | `turns` | at the default quota, or with all online | [A vault of several quotas](bugs/H10-a-vault-of-many-quotas-takes-many-turns.md). The late device stores more at each turn |
| 7318162 | `revived` | without the old erasing, or with 28 days for 48 | The first row of [an earlier release's erasing](bugs/L11-what-an-earlier-release-erased-too-early.md). The alarm is raised |
| 7310094 | `converge` | once the owner takes both next steps | [The simulator's fault](changed-tests.md#a-restored-device-with-two-next-steps), mended |
| 7320018 | `purged` | with a purge of this release | **New:** [an accepted value outlives a purge by 0.6.0](bugs/an-accepted-value-outlives-a-purge-by-0.6.0.md) |
| 7334113, 7340089 | `given-up`, `converge` | | **New:** [two rare ends of a recovery](bugs/two-rare-ends-of-a-recovery.md) |

## The cases, at 43b30dbc

Of 339 cases on the real programs, 322 pass as they are, and 10 once their `recover --backup` has `--any-signer` and `--keep`. At `7e2a5213` the 84 about restores, records and the worst outcomes were run again, and pass likewise.

| The other seven | Why |
|---|---|
| Two with crossed uses of the paper key | They do not take the alarm's next step |
| A code that names only dead servers | It can no longer get such a code |
| The ssh-agent's ciphers | [Open](bugs/ssh-agent-lacks-some-ciphers.md) |
| A new machine lists every password as exposed | It removes the old machine, which the guide now retires. With the guide's steps it passes |
| An edit among 32 devices | It ran out of time twice on this machine. With a longer limit it passes, at 305 kB for 400 |
| An edit with three of five devices away | 50 kB, for a target of 35 |

**That edit has not become dearer.** It had been 45 kB once and 51 later. With every packet counted, this code took 44, 49, 49, 51 and 51 kB, and `9a759ccc` took 44, 51 and 52.
The spread is in one message: a mailbox's answer to the first deposit is 0.6 kB in the cheap runs, and 2 to 3 kB in the others. The steps are about the size of one head, and the next answer is small again, so these are probably heads that the author had not yet read. The packets were not decrypted.
Of the 44 kB, 16 are two deposits in each of three mailboxes, 9 the peer's read, 7 the relays, and 10 keep-alives. Nothing was changed.

Of 34 kept scripts, 31 pass, and so do two scenarios under 20 seeds. One script asks for what [exact cuts](exact-cuts.md) gave up, one is [the chatter on fourteen mailboxes](bugs/untraced-chatter-on-fourteen-mailboxes.md), and one passes without its links of 64 kbit/s.

## Restores and faults, on the real programs

| Harness | At `43b30dbc` | At `7e2a5213` | Ended badly |
|---|--:|--:|---|
| Left edits, where any disk may be put back | 33 | 13 | 2 with a loss |
| One mishap at a time | 17 | 8 | none with a wrong value; 5 stopped at crossed uses of the paper key |
| Crossing requests | | 2 | 0 |
| Changes of membership under load | | 2 | none with a lost or wrong value; both rejected for the reasons below |

**Left edits.** The 46 runs had 3,487 syncs and 132 turns that drew a restore. In seed 73028 three edits were lost, and in 73029 two: the peer had confirmed each, its author had synced again, and both disks were put back. That is [the limit](a-slot-is-left-only-when-all-is-kept.md).
A third edit of 73029 is on disk, unreadable, under the doubt [`no-key`](bugs/left-edits-stay-without-a-key-after-restores.md). Its hash is the one that the device cannot open. The harness had not kept the paper key, so that remedy was not tried.

**An older loss is traced.** Seed 32 with daemons and four mailboxes had once lost two left edits, and lost them again. It is the same limit. Reduced to a dozen commands, it loses nothing if the peer has not confirmed them, if the peer's disk stays, or if the author does not sync between the confirmation and the restores.

**One mishap at a time** predates some rules, and as it was it failed 7 of its first 8 seeds. It now takes the product's next step where a purge of the history waits, and where a device is `unvouched`.
In two seeds a recovery from a backup did not know the lost device, whose edits were then held or `past-cut`. The harness allowed neither. After the next steps the vault was exactly right.

In five seeds the backup was older than another use of the paper key, so that every device was suspended, as [the manual says](../docs/security.md). The alarm asks for `recover --keep` "on one device". On the one that came from the backup that is refused, since it does not know the others.
On another it worked in the one run where that was tried, and all three then had the same records. The other four runs were not followed to their end.

**Changes of membership.** The checker rejects any doubt but a few, and met `unvouched` and `unopened`. In the second run two devices were paired while a recovery crossed them. They stayed suspended, as [the rule](the-roll.md) says, since the harness approves nobody.

**A fault of the harnesses.** A daemon starts itself again, and so had lost its shifted date. Earlier runs with daemons and passing days, and the first few here, had those on the machine's clock.

## After the last fix

At `94bad39d`, 7300 more fresh seeds of ten kinds ran, of which 4 failed: see [the remainders](bugs/remainders-from-long-sweeps.md). Of 339 cases, 323 pass as they are and 10 with the flags of `recover`. The six others are the five known ones, and the move to a new machine, which passes by `devices retire`.
