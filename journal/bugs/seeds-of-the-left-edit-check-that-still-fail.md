# Seeds of the check of left edits that still fail

State: open

**Found by** [the simulator's check of left edits](../checking-left-edits.md). None was tried on the real programs. `keystead-lab sim --left --seed N --shrink` gives each one's script.

| Run | Seeds | Fail | An edit or attachment is lost | A `sync` succeeds without one | Other checks |
|---|--:|--:|--:|--:|--:|
| 328f477d, from 20,001 | 2,000 | 23 | 12 | 8 | 3 |
| f58a88ec, from 40,001 | 8,000 | 10 | 0 | 6 | 4 |

A run counts under its first failure. The first row has what the check then excused as lost after delivery. A quarter of the second used `--left-at-end`. The aim was 10,000 seeds with neither kind, and it is not met.
The seeds below 40,001 are from the runs in between, which were used while fixing. Two of those still lose something.

## What still fails

| Seed | Harm | Story, and the cause as read | Script in `lab/sim/known` |
|--:|---|---|---|
| 30723 | An attachment is lost, with the doubt `attachments` | A device sweeps it up, tells its newcomer so, and is lost before it has passed it on. That word has ended the newcomer's copy of the slot | `a-word-drops-the-copy-of-an-attachment` |
| 40386 | `sync` succeeds without an attachment | No disk has room for it, and the remover's folder is paired again. The new store seems not to inherit the unfinished sweep | `pairing-again-ends-a-sweep-without-room` |
| 45113 | The same | A slow link, and a new edition just after the removal. A missing attachment calls for the six of the sites that count, and it probably lies in an earlier edition's | `anchors-end-a-sweep-without-an-attachment` |
| 43104 | `sync` succeeds without an edit | A sleeper knows only an own server, which is full. A newcomer that has no statement of the sleeper's does not count that server. Why the statement was not passed on is not traced | `a-newcomer-does-not-count-a-sleepers-server` |
| 47247 | The same | A recovery suspends a copy that has left an edit, and a peer then syncs for 5 s. Not traced. It passes with four other seeds | None |
| 1901, 42135 | A state of 53 kB | [Swept boxes are forgotten](a-sweep-remembers-every-box.md) only when the map is next drawn. That mended 388, and 1901 until confirmed parts were kept | None |

**What was tried.** For 30723, [a word that waits for the attachments](../../lab/trials/a-word-waits-for-attachments.patch) passes the script in 3 seeds of 3. It was not taken: by reading, a newcomer would have `sealed`, and warn on each read, for as long as any attachment was on its way or had no room.
Nothing was tried for the others, for lack of time.

## Failures that are filed elsewhere, or are the check's own

| Seed | What it is |
|--:|---|
| 47157 | A limit. The backup is from before the vault had any server, so its recovery is the same bytes whatever came later |
| 20816, 42023 | `-unknowing`: a whole disk is put back while its mailboxes are down |
| 22368 | [A backup that skips an edition](a-skipped-edition-hides-a-backlog.md) |
| 20815, 42940 | [A restored device's wait keeps its peer local-only](a-restored-devices-wait-keeps-its-peer-local-only.md) |
| 20921, 21277, 44097 | `purged`. An attachment is removed from a record whose author is removed meanwhile, and is still listed as held. The model takes that command for a purge. The last was not shrunk |
| 40362 | `hand-over`. The owner chooses a value that a removed device had saved. The model seems not to count that as his word |

## Mended

| Seeds | Entry |
|---|---|
| 1218, 1927 | [A sweep ended too soon](a-sweep-ends-too-soon.md) |
| 1326 | [An edit was called left where nobody reads](an-edit-is-called-left-where-nobody-reads.md) |
| 897, 1353 | [Two recoveries did not meet](two-recoveries-do-not-meet-on-own-servers.md) |
| 10017 | [The paper key did not bring a left edit](the-paper-key-did-not-bring-a-left-edit.md) |
| 447, 577, 1130, 1139, 1187, 1697, 10689 | [Confirmed parts are kept](a-checkpoint-drops-a-confirmed-left-edit.md) |
| 10616 | The alarm was true, and [the model has learnt its cause](../changed-tests.md) |
| 10138 | [Sites that a sync forgot](sites-that-a-sync-forgot.md) |

Seeds 10236 and 3153 have passed since 40addb00, and were never traced.
