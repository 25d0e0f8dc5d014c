# Rare failures of the simulator that have no holes

State: open

**Found by** the simulator, in the sweeps for [erasing too early](S1-after-erasing-too-early.md). Each fails as often without that fix. None loses an edit. A third, `--thieves` 41715, [is fixed](H4-newcomer-signs-before-it-grants.md).

Default seed 930395 converges in 33 s and not 30, on four slow links. Shrunk, it fails 1 seed of 30 without the fix.
Default seed 941471 (`converge`) is not diagnosed. It and 930395 have since stopped failing, probably only because timings shifted.
`--thieves` 42507, `--tangles` 31437 and default seed 940143 were [the model's faults](C2-the-model-misjudges-two-tangles.md).

The proof that was late in `stale-mailbox-one-honest-path` [is fixed](H5-own-edit-waits-for-another-author.md). In seed 14 of 400 that scenario then failed at a later line: a peer takes a second proof from a deposit and does not say so within 30 s, so its author keeps the convicted mailboxes open for that peer. No edit waits.

**Cause.** The peer greets the author, whose live answer goes by a liar and is lost. The author's next deposit has the proof and echoes the greeting. The peer then has its answer and lacks nothing, so it calls no more, and never takes the author to be away.
`mustTell` wrote a slot only for a device that is away, or that is here and has not confirmed.

**Fixed.** An acknowledgement that is not confirmed within 10 s now goes to the mailboxes also for a device that is not known to be here. The same gap left an edit local-only for hours in `outer-mailbox-always-on`.

`--traitor statements,checkpoints --seed 76` failed a narrower form of `revived`. That was [the check's fault](../changed-tests.md), and it now passes the narrow form.

**Test.** `TestAProofThatComesInADepositIsAcknowledged` delivers the messages in that order, and passes its check without the echo.
A script was too rare: `stale-mailbox-one-honest-path` showed the open mailboxes in seeds 14 and 1747 of 2,000, and over 50 variants did not make that common.
In seed 1019, which is not traced and has no test, two devices lacked the proof after 30 s. The two default seeds no longer fail.

## Shrunk, and left open

None loses a value or brings one back. None was tried on the real programs, and no fix was tried. The scripts are in `lab/sim/known`.

| Seeds | How it shows | What is known | Script |
|---|---|---|---|

**Fixed since.** A device [read no box whole at 64 kbit/s](long-answers-share-a-narrow-link-and-none-ends.md). A folder [lacked its running copy's edit](W-a-copy-confirms-for-its-folder.md). `--tangles` 13001392 was the model's fault: it missed that accepting the held purge of a discarded record discards its value again (`accepted-purge-of-a-discarded-record`).
`undo --paper` or a recovery [brought back a purged value](L11-weeks-beside-a-removed-device.md), and `held` [named a purged file](S3-held-names-a-purged-file.md). A removed phone was listed as waiting, which [the roll](../the-roll.md) ended.
With the roll `no-bundle-tells-a-recovered-device` also stopped failing, and is now a scenario; why was not traced.

## Seeds that belong elsewhere

These seeds, and those of the last section, are from before [erasing by agreement](../erasing-by-agreement.md) and the roll, and were not run again. The bugs of locked turns, of six weeks beside a thief and of the wait for approval have since been fixed.

| Seeds | Belong to |
|---|---|
| default 11001216; `--turns` 11000846, 11001259 | [slow paths](H5-late-on-slow-paths.md) |
| `--turns` 11000157, 11001099 | [locked turns](H1-edits-stay-local-only-in-turns.md) |
| `--checkpoint 2` 12001362 (`lost-edit`) | [a locked device that hears only a thief for six weeks](L11-weeks-beside-a-removed-device.md). Its two edits are held, and none is gone. It passes unlocked, or with two weeks fewer |
| `--turns` 12002019 | perhaps [a branch over the quota](H1-a-branch-larger-than-the-quota-stalls.md); not traced. Twelve rounds do not bring agreement at a quota of 48 kB. It passes with the default quota, or with all online, and fails at 159262a too |
| `--turns` 13000046, 13000533 | [slow paths](H5-late-on-slow-paths.md). Shrunk, each passes without its link of 64 kbit/s, or with 30 s more |
| `--turns` 13000884 | probably [locked turns](H1-edits-stay-local-only-in-turns.md). Shrunk, 10 seeds of 10 fail with two devices locked, and none with either unlocked |
| `--turns` 13001377 | perhaps [a branch over the quota](H1-a-branch-larger-than-the-quota-stalls.md); not traced. A newcomer stays behind at a quota of 48 kB. It passes with the default quota, or with all online, and fails at df6d85b too |
| `--turns` 13003469 | perhaps [slow paths](H5-late-on-slow-paths.md); not traced. Restored disks take turns beside a link of 64 kbit/s. It passes without that link, or with all online, and fails at df6d85b too |
| `--thieves` 13003172 (`revived`) | [a locked device that hears only a thief for six weeks](L11-weeks-beside-a-removed-device.md). Its delete is held, so the record shows, with a warning. It passes unlocked or after 36 daily starts, and fails 5 seeds of 10 after 37 |
| default and `--turns` 13002704, 13003150, 13003476 | the cost of [the wait for approval](S4-a-removal-that-the-backup-lacks.md), which `settle` does not grant. Shrunk, each has two recoveries that have not seen each other, and passes 10 seeds of 10 once the waiting device is approved. The last two pass at df6d85b |
| `--upgrades` 12000953 | [the wait for approval](S4-a-removal-that-the-backup-lacks.md), which held apart two devices that were recovered at once. It no longer does, probably since feec532: the scenario `two-recoveries-meet` failed 10 seeds of 10, and passes 20 |
| default 12001724 (`silence`) | no open bug: shrunk, it fails 8 seeds of 10 at 159262a, and none of 20 at 0a40196. A removed device answered every call of one that it had removed; 56e18f5 alone ends that |
| default and `--turns` 12001872 (`warning`) | [the simulator, which left out a read](../changed-tests.md#the-read-after-a-refill-from-the-attic) that the library makes |
| default 7251 and 12001554 (still restored) | the cost of [waiting for an earlier peer](W-a-newcomer-from-before-the-alarm-refills.md). Both earlier peers are destroyed. Shrunk, the second passes once they are removed, which `settle` does not do |
| `--upgrades` 11001794 (local-only) | [unawaited attachments](L3-an-old-word-gives-up-a-file-that-came-since.md), which ended it: shrunk, 11 of 20 seeds fail just before that change, and none after |
| `--traitor` with `wrong-correction` (`lost-edit`); default 910022, 910205, 12000033; `--turns` 11000609, 12001444 | [the simulator's own faults](C2-the-simulator-misjudges-a-purge-a-stranger-and-a-pairing.md) |

## The last sweep

At 5e32839, 14 of about 22,000 runs failed: 10,600 of `--thieves` (none failed), 5,600 of `--upgrades`, 3,600 default, 600 of `--turns`, and 300 of each other mode. None was `lost-edit`.

| Seeds | How it shows | What is known |
|---|---|---|
| `--upgrades` 14004103 | A locked, renewed device shows one edit as local-only | Not traced, and no test. Shrunk, it fails at df6d85b too |
| default 14001520; `--turns` 15000204 | Edits stay local-only | Not examined |
| default 14000326, 14001634, 15000507 (also `--turns`); `--checkpoint 2` 15000238 | Still restored | Not examined. Those of this form that were examined waited for a dead peer |
| default 14001643, 14002340, 15000318 (also `--turns`); `--turns` 15000330 | Devices stay apart after recoveries | Not examined. Most of this form that were examined waited for an approval, which `settle` never gives |

## Under agreement, exact cuts and the roll

At 4281caa, 1,000 fresh seeds each of `--thieves`, `--tangles` and `--upgrades` passed, from 31000000. Three of 1,000 default ones failed, and were shrunk. None lost an edit.

| Seeds | How it shows | What is known |
|---|---|---|
| 31000191, 31000733 | Still restored | Both earlier peers are destroyed and not removed: the cost of [waiting for an earlier peer](W-a-newcomer-from-before-the-alarm-refills.md) |
| 31000822 | A copied device goes on showing an edit as local-only | 20 seeds of 20 fail, at 22f47cc too, and none if its peer is unlocked. It [is fixed](H3-edits-that-a-peer-has-stay-local-only.md), as is `--traitor checkpoints` 11000589 |

One record under load at that commit, of 2,453 edits and 43 faults on real programs, had no lost or wrong value. It ended early: a device that was paired unknown to the signer of a roll stayed suspended, as [the rule](../the-roll.md) says, and the harness never approves one.

## With datagrams, the muster and the measured link

These failed in sweeps of some hundreds of seeds each, and were then shrunk and traced.

| Seeds | Verdict |
|---|---|
| `--thieves --midway` 31300723, 65000357, 66001201 | [The limit](L11-what-an-earlier-release-erased-too-early.md): the earlier release had deleted the attic |
| `--thieves --midway` 52000062 | [Fixed](L11-an-upgrade-confirms-a-thiefs-removal.md). Its cause could lose a password |
| `--tangles --midway` 65000522 | [Fixed](L11-no-alarm-for-edits-that-peers-gave-up.md). It showed an old password |
| `--tangles --midway` 66001072 | The last row of [that limit](L11-what-an-earlier-release-erased-too-early.md): a removed device's purge broke the line, and the older password is in conflict with the newest |
| `--turns` 550, 760 | [Fixed](H10-turns-stall-at-a-small-quota.md) |
| default 44000752 | [Fixed](H1-an-act-under-a-base-is-never-sent.md) |
| `--turns` 572 | [No bundle tells a removed sponsor](H4-no-bundle-tells-a-removed-sponsor.md) |
| `--turns` 942 | [A snapshot of several quotas](H10-a-vault-of-many-quotas-takes-many-turns.md) |
| `--copies` 44000324 | [Running copies chatter](H4-running-copies-chatter.md) |
| `--upgrades` 61000248 | [A restored disk removes its only peer](H4-a-restored-disk-removes-its-only-peer.md) |
| `--upgrades` 61000287 | It shrinks to the steps of [the wait for keys that are gone](W-a-restored-device-waits-for-keys-that-are-gone.md) |
| `--checkpoint 2 --rough` 64000380 | Both earlier peers are destroyed and not removed: the cost of [waiting for an earlier peer](W-a-newcomer-from-before-the-alarm-refills.md) |
| `--checkpoint 2 --rough` 64000378 | A renewal crosses a roll. The suspended device and those that call its old keys [repeat a dismissal](H4-crossed-removers-repeat-a-dismissal.md), in 5 or 6 seeds of 30 |
| default 31300967 | [Slow paths](H5-late-on-slow-paths.md). The seed now passes. Its script is late in 4 others of 60, each of which passes without the two links of 64 kbit/s |
| default 31200832 | One device called twice as often as its peers, on eight paths. Why was not traced. The seed now passes, as does its script under 200 others, so it has no test |
| `--turns` 986 | The simulator's fault: it required joining and erasing of a sponsor that had since learned of its removal (`sponsor-hears-of-a-second-roll-in-turns`) |
| `--tangles --midway` 31300744 (`revived`) | The model's fault: an edit had settled the conflict with a delete (`edit-settles-a-delete-that-was-held`) |
| `--thieves --midway` 31300555 (`late-edit`) | The model's fault: the value was a replaced one, in the trash under another name (`replaced-late-value-in-a-renamed-trash`) |
| `--thieves` 61000140 (`lost-edit`) | The model's fault: the owner had accepted the thief's purge (`accepted-late-purge`) |

With `--aside`, one of 596 scenarios fails at seed 1. `late-falsehood-built-on` expects a device to be fooled within 10 ms. Given a second for that, it passes 10 seeds of 10.

`TestAnInvitationStaysForTheAttachmentsThatAreHandedOver` once failed under the race detector on a busy machine. It passed 92 more such runs. With eight at once on one core it takes 20 to 23 s,
and a sponsor waits 30 s for a hand-over, so that wait may have run out. That is a guess.

## Six more, of which three are left

None of the three loses a value. They are shrunk, with scripts in `lab/sim/known`. No cause was traced in the code, no fix was tried, and none was run on the real programs.

| Seed | How it shows | What is known | Script |
|---|---|---|---|
| `--tangles` 7400529 | A device that is paired again stays at the genesis | 8 of 8 fail, and none with 5 s between its first pairing and its removal | `removed-while-joining-and-paired-again` |
| `--midway` 7100085 | Still restored | [Fixed](a-restored-device-waits-for-keys-that-are-gone.md) | the scenario `restored-after-a-peer-rejoins` |
| `--copies` 247 | An edit stays local-only | [Fixed](a-peer-beside-two-copies-is-late-to-call-an-edit-synced.md): 3 of 8 failed, and now none of 300 | the scenario `local-only-beside-a-running-copy` |

The other three were traced.

- `--traitor statements,checkpoints` 7201302 lost a value, and [is fixed](the-paper-key-missed-a-value-beside-a-false-snapshot.md).
- `--midway` 7100334 is [an earlier release's erasing](L11-what-an-earlier-release-erased-too-early.md). In all five failing seeds of 16 the edit was held with a warning, and none was gone. The scenario `upgraded-after-weeks-holds-an-own-edit` requires that, and that accepting it brings it back.
- `--thieves` 7300216 was the check's fault. In the seed that was traced, D had flagged C a millisecond before. C's next statement left out the rows in which they differed, by removals that D could not match, and the check demanded a second flag.
  It now lets that pass if the device has flagged that peer and not agreed with it since, the peer has two removals or more, and no row that it gives shows the divergence. `locked-device-flags-a-thiefs-fork` failed 18 seeds of 150, and now none.

## Seeds from 91000001

Sixty seeds of each of thirteen modes were run in turn, and 19 of about 11,400 runs failed. About half failed `hand-over` or raised a false `restored`, and are not listed here. One lost data, and [is fixed](a-piece-of-a-forgotten-checkpoint-missed-the-attic.md). These lose nothing, and are not traced in the code.

| Seeds | How it shows | What is known |
|---|---|---|
| `--turns` 91019039, 91058035 | A newcomer stays joining, and says so | The first shrinks to two recoveries that cross beside a copy: `known/newcomer-of-crossed-recoveries`, 4 seeds of 10 |
| `--turns` 91123059 | A device is three edits behind after twelve rounds | Not examined |
| `--turns` 91149058, 91162025 | An edit is not erased after four days | The first shrinks to 114 kB of edits at a quota of 48 kB, so it is probably [a vault of several quotas](H10-a-vault-of-many-quotas-takes-many-turns.md). 12 seeds of 40 fail, at 793cb7fb too |
| `--aside` 91154011 | Edits stay local-only, at a quota of 48 kB | Not traced |
| `--checkpoint 2` 91004055; `--mailboxes 14` 88000126 | 65 and 88 messages in an idle hour | Not examined. 88000017 and 88000170, which failed in that mode in an earlier study by a model, now pass; why was not traced |

Four more seeds fail at `94bad39d` or just before, and are **not traced**. With `--turns`, 8118069 and 8118165 do not agree in twelve rounds, both at a quota of 48 kB, and in 881124 a device lacks part of a file. With `--datagrams`, 8108166 leaves edits local-only. All but the first also fail at `0e7401e0`.
Plain seed 8102770 raises `contested` where the simulator sees no cause, as it does at `0e7401e0`. It is not traced either.
