# A disk that is put back whole cannot know it

**The problem.** An edit that `sync` has called left lies on its author's disk and in its author's slots. A restore takes the first. If only the folder goes back, a mark outside it tells the device. If the whole disk does, every stored flag goes back too, and only the slots themselves can tell.
Testers showed on the real programs that such a device then abandoned those slots by a new paper key, or wrote over them after a copy's renewal.

**The rule.** No stored note may say that a device's own slots have been read. A step that writes over them or leaves them rests on a reading by the running process.

| Step | What it rests on |
|---|---|
| A check-in | the same connection's read. A slot whose counter the device cannot account for is fetched first, and [a renewal accounts for none](bugs/a-copys-renewal-hides-a-left-edit.md) |
| `retire`, `paper-key replace`, `join --follow` | the latest round, which must have read enough of every present site. [Otherwise they refuse](bugs/a-move-abandons-its-own-slot.md) |
| `servers set`, an edition, an offer | nothing: a device that has not read the earlier mailboxes since it started [goes back to them](bugs/new-servers-abandon-an-unread-slot.md) |
| A peer passes over a slot by its counter | [the writer's word](bugs/a-peer-passes-over-a-slot-by-its-counter.md) that it has read its slots since it started |
| `renew`, `recover`, pairing again | nothing: the device keeps its earlier key for a week, and reads those slots afterwards |

| Option for a move | Why not, by reasoning |
|---|---|
| Refuse only while a stored duty is open | A study tried that with the sweep. It left two of the testers' scripts silent |
| Warn, as a follower did | The edit is lost all the same |
| Let the new vault read the old one's slots later | It would need the old vault's keys and history, beside its own, for a week |

A device that does know of its restore [is in doubt](bugs/a-peers-answer-ends-the-doubt-of-unread-slots.md) until it has read them.

**The limit.** A disk that is put back whole cannot tell itself from one that was never put back. So while its mailboxes are away and a peer answers, its `sync` succeeds without the edit. It could refuse only by failing every `sync` that reaches no mailbox.

## A second reading of that limit

A model that wrote none of this tried to refute it. **Verdict: the first half holds, and the second does not. It is a trade, and now [a known issue](bugs/a-restored-disk-syncs-without-its-left-edit.md).**

| Try | Result |
|---|---|
| Ask the peer | It has heard nothing since the image, or it would have the edit or a later counter |
| Write ahead that an edit may be left | The image is from before that note too |
| Go by the time since the last run | A device that was only switched off has the same gap |
| Refuse less than every `sync` that reaches no mailbox | **That can be done.** A process that has read its slots since it started is not in that case, unless its memory was put back too. So a daemon could go on through an outage, and only a fresh process need refuse |

The product does not take that safe side, since it would fail every daemonless `sync` without internet. That is a reason, and no proof.
