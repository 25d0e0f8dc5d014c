# Erasing only by agreement

The rule is in [history](../docs/spec/history.md#erasing). The code is `internal/agreement` and `internal/replica/agree.go`.

## The problem

A device erased to a checkpoint when every peer used it, or else after seven days. The timeout guessed that a silent device had nothing to say. That device might have signed a removal whose cut
reached under the checkpoint, and the edits were then gone. Some 2,100 lines tried to repair that: holes, salvaging, hearsay, and copies from the attic.

We knew from the bug files. An earlier review by a model gave this mechanism 22 fixed bugs and 12 open rows, nine of which lost data or answered wrongly. Many named an earlier fix as their cause.
One [lost for good](bugs/S1-after-erasing-too-early.md) what a thief had purged, and the manual called that a limit that no design removes. Its argument assumed that a purge must end on a timer.

## Options

These figures are from an earlier trial by a model, and were not measured again. They count seeds of the simulator, out of 1,900 with thieves, tangles and ordinary faults. "Exact cuts" are those that no clock extends.

| Rules | Erased to a checkpoint that was later spoilt | The owner's devices gave up edits | Needed the attic |
|---|---|---|---|
| the timeout | 233 | 333 | 200 |
| the timeout, with exact cuts | 289 | 358 | 223 |
| every peer must agree, with exact cuts; no confirming | 63 | 55 | 55 |
| the same with confirming, but a cut may reach under what was agreed | 55 | 23 | 20 |
| **all three parts, with exact cuts** | **0** | **0** | **0** |

So each part is needed. Without confirming, a thief removes whoever has not agreed. Without the keep, a remover that has forgotten, as a restored disk has, cuts under what it once agreed to.
An abstract model of 20,000 histories said the same: a thief's late edit applied in 142 with a timeout and in 170 with no confirming, and an erased checkpoint stopped applying in 577 with no keep.

| Not taken | Why |
|---|---|
| Keep every header, and purge by erasing values | No snapshot would ever be believed, which is the best design on a blank sheet. Here it is a third stored format, and needs an agreed checkpoint to start from. Reasoned, not tried |
| Cross a gap only when every peer holds the checkpoint | In that trial it took the seeds in which a liar's base makes holes from 9 of 200 to none, and stalled 1 ordinary seed of 200 |
| Delete the repair code | Vaults that upgraded in mid-repair then failed 39 of 600 seeds, 8 by a lost edit. With it, none failed |
| Send a confirmation to the other devices | A thief's device could send one too. Only the paper key speaks for all |

**Measured on the result**, with `keystead-lab sim --thieves --seeds 300`. These count events, and the scripts of the two programs differ a little, since the owner now confirms.

| | 22f47cc | With agreement and exact cuts |
|---|---|---|
| erasures by agreement; on the timeout | 1,226; 92 | 1,237; 0 |
| holes | 690 | 2 |
| holes given up | 230 | 0 |
| refills from the attic | 48 | 0 |

I did not trace the two holes.

## What was decided in building it

- **Which removals hold up erasing.** The trial asked whether each device that is out has some confirmed removal against it or its sponsors. That is too weak for a device that a second, unconfirmed removal suspends.
  The product builds the roster again without the unconfirmed removals, and compares who is paired, as the abstract model did. It then needs no case for the paper key's acts.
- **Earlier keys.** They count as this device only for what was stored here before they were replaced. A thief with an old backup of the folder has those keys too.
- **The holder applies an agreed checkpoint before its keep is signed.** The trial relied on the keep alone. A restored device signs nothing until it is refilled, and had holes meanwhile (`TestNoCutReachesUnderAnAgreedCheckpoint`).
- **The welcome.** My first idea was to take whatever lies before the device's own admission in the store. A short welcome has no removals, and its acts are put in order later, so a thief's could land there.
  A newcomer now lists its welcome's removals, or after a short one those of devices that it did not name. Only a store from an earlier release goes by position.
- **A backup's list is ignored,** and so are its agreed flags. Any past member could have written them, and listed a removal that is yet to come.
- **`doctor` fails only after 30 days.** Otherwise it would fail on every other device after each removal, and after each purge until the phone wakes.
- **The question at a terminal** follows any command for which the passphrase was typed, since an owner with no daemon never runs `unlock`.

## The price

Purged values stay on disk while a device is away, and at first so did every checkpoint. I had expected the cost to be linear. This is one run of the replica in memory on a busy machine, with 300 small records, each purge with its own checkpoint, and one of three devices absent:

| Purges | Stored | Opening | An edit, at first | An edit, now |
|---|---|---|---|---|
| 1 | 0.2 MB | 4 ms | 1.0 ms | 0.8 ms |
| 100 | 2.8 MB | 16 ms | 2.8 ms | 1.4 ms |
| 300 | 14 MB | 57 ms | 5.7 ms | 1.0 ms |
| 1,000 | 79 MB | 256 ms | 14 ms | 1.9 ms |

At first each upkeep searched all checkpoints for each of them and each peer. It now asks once for each peer.

### Shedding

The bytes grew faster than the purges. The guess was a whole snapshot for each checkpoint, and was wrong: of 79 MB, 48 were the provenance stored with each, and 21 their new pieces and the last blocks of their spines.
A device now [sheds](../docs/spec/history.md#erasing) those. The fallback is not lost, since the edits are all still stored.

One run each of the replica in memory, on a busy machine, with one of three devices absent. Each cell is before, then after. "Sent" is to the device that is present. The 10,000 edits stand for a busy year.

| Records | Meanwhile | Stored, MB | Sent, MB | Opening, ms | An edit, ms |
|---|---|---|---|---|---|
| 300 | 100 purges | 2.6, 1.1 | 0.6, 0.5 | 44, 11 | 1.5, 0.2 |
| 300 | 300 purges | 13.7, 3.4 | 1.8, 1.8 | 123, 27 | 1.1, 1.2 |
| 300 | 1,000 purges | 79.1, 11.1 | 6.2, 6.1 | 351, 43 | 2.3, 0.2 |
| 3,000 | 100 purges | 4.7, 1.8 | 0.6, 0.6 | 68, 13 | 1.5, 0.7 |
| 3,000 | 1,000 purges | 86.0, 13.6 | 7.3, 7.1 | 383, 90 | 1.7, 1.3 |
| 300 | 10,000 edits | 9.8, 9.2 | 11.5, 11.5 | 236, 568 | 2.3, 2.4 |
| 3,000 | 10,000 edits | 10.6, 10.6 | 11.8, 11.8 | 204, 659 | 0.1, 0.1 |

The times are noisy: the last row stores the same bytes both times, and another run opened it in 300 ms. Ordinary edits were linear already. A purge now costs about 11 kB, nearly all of it the header, which tells of 30 purges and is stored twice.
After 1,000 purges and the return, all three had erased within 2 s, against 12.

- **Putting off the checkpoint** until the device returns would save the headers too. But locked devices cannot write one, so erasing would wait for an unlock. Not tried.
- **My first version never erased.** The returning device asked for the oldest snapshots first, which nobody had any more. It now asks for the newest.
- **Left:** a returning device makes the spine of each checkpoint that it is sent, up to 43 kB each, and holds those until the newest snapshot has come.

## The frozen code

The repair code stays for stores that an earlier release has erased on its timeout, and for a newcomer or a restored disk whose base is spoilt. Each such file says so in its first line.
Its tests reach it through `Config.EarlierErasing`, which brings the timeout back, and which only the lab and the tests set.
