# Why the model still rejects some scripts

**Decision.** Erasing a whole record waits for another device's unconfirmed purge or discard in it. That ends the one group of samples in which a value was gone although no standing purge or discard had seen it. The overall rate of failures did not measurably change.

## The problem

After [the first refusals](refusing-crossings.md), 17 of 243,000 scripts failed, and mending single ones had never moved that rate. So a model sorted them by cause. It read each shrunk script, and for those marked * also the stored changes. The other causes are inferred from the script, and from which candidate ends it.

| Group | Scripts | What crosses | Seen? | Who is wrong |
|---|--:|---|---|---|
| Erasing twice, **ended** | 3: lost, unheld, unpurged | A purge or whole discard follows another device's, which a removal then holds | Seen | Product |
| Followers, **ended** | 2: revived | A move, and a follower's purged removal or reserve of an old value | Unseen | Product |
| `history` | 3: unheld, unpurged, revived | A purge of the history rests on another device's save, which a removal or move then holds, or copies a value that a held purge had uncovered | Seen | Product. In the first the value is current anyway, and only not held too |
| | 1*: revived | Two purges of the history each copy the present value. One is held, and a move offers its copy | Unseen | Product |
| | 3, one*: trash twice, housekeeping | A purge of the history erases the marks that order a delete and an edit or undo | Unseen | Product, on the safe side: a conflict in place of the trash |
| `reserves` | 1*: revived | Two acceptances of one reserve, one held. A move forgets that they are one | Unseen | Product |
| | 2*: revived | The owner accepts a listed reserve into an empty field | Nothing more | Model, I think: he gets what was listed. It was left as it is |
| | 1: move | A restore crosses a purge, and all its values are discarded. A move drops the empty record | Unseen | Product. No value is involved |
| `acceptances` | 1*: path | A choice and an acceptance of one held path, then an undo of the choice | Unseen | Product: it goes back to a purged name |

Older samples and those of the new sweeps fell into the same groups, and one more, `twins`, in which only the path is wrong. In `acceptances`, an acceptance crosses another or a discard, and one of them is held later.
One older sample is of the kind `lost`*: a device accepts a held value while another purges the record with that value in sight. The product lets the copy share its original's fate, and the model expects it to survive, since an equal reserve was accepted too. I think the product is right.

## A faster measure

At one failure in 15,000, a sweep of minutes cannot tell two versions apart. So `-near` draws scripts that differ from an open sample in two to five steps. With the 17 as samples, 539 of 3,400 failed, in seconds. It shows whether a change ends a cause or shifts it. It says nothing of other causes: it passed a candidate that a fresh sweep then faulted.

    go test ./lab/edits -run Seeds -near -seeds 3400 -replicas 0

## Candidates

| Candidate | Ends, of 17 | Near, of 3,400 | Result |
|---|--:|--:|---|
| None | 0 | 539 | |
| A: a purge waits for another device's purge or discard | 2 | 487, none `lost` | Built |
| B: so does the discard of a whole record | 1 | 515 | Built |
| C: a follower sees unlisted removals | 1 | 493 | Built |
| D: it leaves out an old value's reserve if the value is there | 1 | 511 | Built |
| A to D, with a model that also syncs and tries again | 5 | 388 | The present code |
| [A purge skips the copies that another has voided](../lab/trials/a-purge-skips-void-copies.patch) | 0 | 537 | Lost: 30 `lost` became 28 `displaced` |
| A to D, and [no held acceptance is brought if its value is there](../lab/trials/a-follower-brings-no-held-acceptance.patch), nor a kept copy | 6 | 371 | Lost: `unheld` rose from 24 to 81 |
| A to D, and [only no such kept copy](../lab/trials/a-follower-brings-no-held-kept-copy.patch) | 6 | 360 | Lost: a move then changes what `held` lists |
| E: `purge --history` waits for other devices' saves | 5 | 383; with A to D, 279 | [Built later](reserves-only-join-the-history.md) |
| F: [it waits for all saves](../lab/trials/a-purge-of-the-history-waits-for-all-saves.patch) | 6 | 350 | Not built |

E and F flatter themselves here: most of their samples give up when refused, and so test nothing further. Neither ends a loss. With a device away, E would refuse the command on any record that another device had edited since, and F on any that was edited at all. Only the model was run with them.

Fresh sweeps, on the merge alone, with one script in eight of the longer kind:

| Code | First seed | Scripts | Failed |
|---|---|--:|---|
| Before | 70000001 | 70,000 | 2: doubled, which A ends, and move |
| Before | 72000001, 72100001 | 90,000 and 81,000 | 7: two revived, two move, unsettled, displaced, twice |
| A to D | 71000001 | 116,000 | 6: three revived, unsettled, and two from a mistake in the model's new check of refusals, since corrected |
| A to D | 72000001 | 199,000 | 8: the first six of those, displaced, and a needless wait |
| And no kept copy | 72000001 | 44,000 | 3: two as before, and one that it had caused |
| And E | 72000001 | 18,000 | 1, as before. Too few to judge |
| And F | 72000001 | 9,000 | 0. Too few to judge |

A refusal changes what the rest of a script does, so one seed failed only with A to D. Every script that was shrunk from their failures fails on the earlier code too, but for the two of the model's mistake, and the needless wait.
There a purge waits for a "discard" that nobody gave, probably the mark with which a save settles an unlisted removal. No sweep found a value of the kinds `lost` or `unheld`, before or after.

## What came next

[Reserves were taken out of the present values, and E was built](reserves-only-join-the-history.md). That entry also has a second reading of the three samples in which I blame the model.
The samples that still fail are in `lab/edits/testdata/open.txt`, and the others in `mended.txt`.
