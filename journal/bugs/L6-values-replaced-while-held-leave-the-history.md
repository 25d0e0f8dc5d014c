# A replaced attachment, and its removal, vanish from the history on every device

State: fixed

**Found by** a model tester (the record under load), on the real programs at 159262a, in 2 of about 45 runs with `renew` and `recover` going on at once. Its script and record are lost,
so that this was its cause is an inference: the symptom, the commands and the rarity match.
A second model tester (the record under load) met it in 3 of 73 runs, and traced it to the same line without having seen this fix. 49c67af has it too.

**How it shows.** One device attaches a file, removes it or sets a field, and another writes over that. The first one's edits are then held for a while, and a checkpoint is written meanwhile.
Once they apply again, `history` lacks them everywhere. Present values are right. A moment is enough: a renewal's removal can arrive ahead of the tip at which it cuts. A suspended device's edits are held until it is approved.

**Cause.** `allowance` chose a snapshot's old values among applied changes only. A held write that had been replaced was neither live nor history, and so was left out. The checkpoint stays usable when that edit comes to apply.
A removal is a write like any other, so it went the same way once the file was attached again.

**Reproduced.**

| How | 159262a | Just before the fix | After |
|---|---|---|---|
| Real programs: a suspended tablet attaches and removes, a desktop attaches, a laptop purges another record and then approves | both entries are lost | the same; not without the purge | kept, also with the desktop on 49c67af |
| Random scripts of attach, remove, set, `renew`, `recover`, approval and cut links, with each history held against a replay | 2 of 400 | 6 of 600, two of them removals | 0 of 1,500 |

The second tester showed the race with `renew` on the real programs, with a sync that is cut short and a purge of another record. Its scripts `checkpoint-forgets-a-value-after-renew` and `checkpoint-forgets-a-value-that-was-held` pass with the fix.

**The other lead** was `allLack`, which is true of a device with no peers. At 159262a a script in which `recover` removes the only holder did lose the replaced attachment, in 3 seeds of 3, but never the removal, which has no chunks.
[Keeping every value](L3-an-old-word-gives-up-a-file-that-came-since.md) had already ended that.

**Fix** (`heldHistory` in `records/snapshot.go`). A snapshot keeps replaced held values too, with their attachments: ten of a field, in the room that applied history leaves, so a thief crowds nothing out. They are shown only once they apply.
It keeps none that were discarded, none of a copy that is held for good, and none of a record whose purge it has merged, since a purge does not name them.

That bound [has since gone](../old-values.md).

**Tests.** `TestValuesThatWereReplacedWhileHeldJoinTheHistoryWhenTheyApply`, and the scenarios `history-of-an-approved-device` and `history-of-a-renewed-device`, failed without the fix: in 20 seeds of 20, and in 1 of 20.
`TestAPurgeErasesValuesThatWereReplacedWhileHeld` and `TestHeldValuesCrowdNothingOutOfTheHistory` guard the fix, and pass without it.

**Cost.** A snapshot may use more of the same allowance. The format is unchanged. Speed was not measured.

**What remains.** A checkpoint that 49c67af writes still leaves such values out, and those already lost do not come back. [Old values under a spoilt checkpoint](L6-old-values-under-a-spoilt-checkpoint.md) can be lost in another way.
