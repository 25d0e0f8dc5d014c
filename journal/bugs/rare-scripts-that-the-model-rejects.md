# Rare scripts that the model rejects

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) in memory.

**How it shows now.** A record is in conflict where it should be in the trash, or the reverse. A conflict shows its other side. An old value that was accepted is held again, or a held one joins the history in a move. No open sample loses a value or brings back a purged one.

| Code | First seed | Scripts | Failed |
|---|---|--:|---|
| With a wait for restores | 300000001 | 1,002,000, half dense | 21: 15 `housekeeping`, 3 `twice`, `trash`, `displaced`, `revived` |
| The same | 400000001 | 240,000 dense, 60,000 longer | 2 `displaced`; 3 `housekeeping`, two of them caused by that wait |
| [Without it](a-restore-a-purge-and-a-move-drop-a-value.md), and with [an undo's sides apart](a-second-undo-drops-one-side-of-a-conflict.md) | 410000001 | 180,000 dense | 1 `checkpoint` |
| And five of [seven causes](seven-causes-of-rejected-scripts.md) | 420000001 | 200,000 dense | 0 |
| And six | 430000001 | 20,000 longer | 0 |
| And all seven | 450000001, 460000001 | 360,000 dense; 18,000 longer, every 40th on replicas | `trash`; `move`, and two `waiting` on replicas |

The last four scripts fail on the earlier code too. The counts are too small to give a new rate, and a million scripts were not run again. Of the ten open samples:

| Samples | Cause | Who is wrong |
|---|---|---|
| `trash`, twice: a value is accepted and the record stays in the trash | Its edit's mark had died under another acceptance, which a removal then held. The second script is only read | Product |
| `trash`, twice: only `@state` is accepted | The model also accepts the marks of held undos | Model, I think |
| `revived` | An undo put back one value for two equal saves. One is then held and the other undone, so the product goes back to the value before both. The model keeps the held one's | Model, I think. Nothing was purged |
| `path` | The model lets a discard take an applied path along. The product shows both in conflict | Model, I think |
| `housekeeping`, after a move | Two acceptances get one clock, so their IDs decide which side is shown | Product |
| `housekeeping`, with a discard | After a checkpoint the discard only marks values, where before it purged the record | Product |
| `twice`, `move` | A held reserve and its copies. Not traced further | Product |

The model was left as it is in those. [An earlier entry](../causes-of-rejected-scripts.md) has earlier causes.

    go test ./lab/edits -run Seeds -dense -first 60000001 -seeds 100000 -replicas 0 -timeout 0

On whole replicas, one script ends with a wait that syncing does not end, since the reopened copy of a running disk takes itself for restored: `import-twice 0; purge-history 2; attach 0; purge 1; resolve-twice 1 1; restart 0; remove 2 1; move-early 2`. Why it does was not traced. Both `waiting` scripts above have a restart too.

**How it showed before.** Of 100,002 fresh seeds from 8000001, one in 400 on whole replicas, 16 failed, where 58 of as many had before. That took 58 minutes of processor time.
Of 24,000 more from 9000001, 9 failed. Four of the 25 lost a value, and [are mended](rare-crossings-that-lost-a-value.md). Each long run so far has found a loss, so more are likely.

Five more runs had 100,000 fresh seeds each. Mending some 25 scripts has hardly moved the rate.

| First seed | Code | Failed |
|---|---|---|
| 20000001, 20100001 | before | 19, 17 |
| 20200001, 20300001 | partly mended | 16, 16; a fix had caused three, and was corrected |
| 20400001 | 7b4a0459 | 14, whose shrunk scripts all failed before too. One lacks a value, and is not traced |

Nearly every script is of its own kind. Most have a purge that crosses a removal or a move. These were traced:

| Kind | Cause |
|---|---|
| A purged value stays in the history | A move keeps only one line of old values, and forgets that a value came from a reserve |
| A replaced or removed value is current again, or an undo leaves one out | Two devices accepted one reserve, and a purge of the history or a removal took what showed them to be one |
| Twins part, and one is listed as `recovered` | A second purge ended their tie, and the first is held later |
| A record is in the trash when it should be in conflict, or the reverse | An edit was accepted in part, or its acceptance was held |
| A removed device's password stays current, and the one before is gone | A purge of the history had written it again before it was held |
| An old value is in no listing | The owner discarded an equal held one, which hides its past reserve, and then accepted a purge |
| An accepted value is only in the history | A follower had discarded it, and its kept write leads a later edit to replace it |
| Two acceptances change which side of a conflict is shown | Equal clocks and dates leave that to the IDs |

Some are the model's mistakes: it can take an equal value for a reserve. Most failures of the last three runs were shrunk and read, but not traced.

**What was tried.** [Copies share their originals' fate](../copies-share-their-originals-fate.md), and [every purge leaves stubs](../a-purge-leaves-stubs.md). Then the failures were traced and mended one by one, through four more runs.
For a value that two devices accept and a third discards, neither ending the discard's mark with the history nor ignoring a mark that the purge had not seen mended the scripts. Both were taken out.

**Changes to the model.** These have had no second reader.

| Change | Effect |
|---|---|
| A discard can be held by a removal or a move | Stricter. It found two losses |
| A restore that crosses a purge keeps the old values too, and not only the present ones | Stricter. It found four losses |
| A discarded value is not held again, unless a purge has ended the discard | Stricter |
| A purge of the history sees only what is not erased, with its ancestors. It ends the reserves of a restore that it has seen | Rule of what an edit has seen. It cuts both ways |
| A purge of one acceptance of a reserve erases the others | Two acceptances are one |
| A reserve that is accepted with a held value conflicts with it, unless that had seen the restore | The purge has erased what would tell. An older test already demanded this |
| A replaced value that a restore reserved joins the history if accepted. The model is told whether it is offered as a present one instead | **Looser.** It had demanded that the value become current |
| A value that is discarded with its whole record takes the old values and the path along | As documented |
| A follower that shows a value which the mover has erased syncs first | **Looser**, like [the other such case](../what-a-follower-brings.md) |
| Paths that an undo numbers, the state after a choice, what a follower offers again, and the order of an export | Gaps in the model |
| An undo does not bring back an acceptance of a reserve if another of the same has been replaced | Two acceptances are one |
| An undo does not bring back a conflict with a removal that a purge of the history had seen | Such a purge erases removals |
| A follower's purge of the history erases no value that it had only discarded, and that the mover holds | As the product had been mended. Stricter |
| Keeping the name that a held write gave a record settles that write | As `adopt` says |
| Discarding a record that was never listed leaves an applied path | A gap in the model |
| A held purge is refused, and so is a purge of the history while a device lacks a decision. Syncing must end each wait | The meaning has changed. The demands are new |
| A purge or a discard may be refused after another device's purge, discard or acceptance in the record. Syncing must end the wait | The meaning has changed. The model allows this refusal, and does not demand it |
| A listed value that a held write accounts for is not also taken for a reserve | **Looser.** It had demanded a second acceptance of an equal value, which nobody had made |
| A record that is discarded whole takes along only values that have applied, or have a reserve | Stricter: another is held again |
| An undo that puts back two equal values has not made one replace the other | It cuts both ways |
| A moved or a twin's old value may return to the history if every purge that had it in sight is held | **Looser.** The later purge never showed it, and rule and spec promise no tracing through a move. For twins only the code says so |

A second reader had called two expectations loose. Both stay. A purged old value is not offered when its edit is held later, since a purge had seen it.
An acceptance that crosses a discard and a purge of the history stays in the history once replaced, since it has been the password since then.

**Tests.** `TestKnownBugs` in `lab/edits` runs the samples in `testdata/open.txt`, and is expected to fail. `TestMendedScripts` and `TestRareCrossings` have the mended ones.
