# What is called left keeps its room

**The problem.** A plan had no memory. When what the readers lacked outgrew a mailbox's quota, it was shared anew, and the share could leave out what `sync` had called left a minute before.
Two scenarios showed it. Later edits went ahead of a file that had been left, and pushed it out (4 seeds of 4). A second absent reader took half of the room, and the first lost the parents of its edit (6 of 6).
A model tester had also seen `sync` call an edit left whose attachment had never fitted.

## Options

| Option | Verdict, by reasoning |
|---|---|
| Never drop a part that a reader lacks | A device in a drawer fills the slot, and no password reaches any other: [the bug that sharing fixed](bugs/H1-absent-device-starves-the-others.md) |
| Call left only what fits in an even share | It needs no memory. But with 32 devices half a megabyte would be too much, though all of it is there |
| Keep whatever had been called left, however full the slot | A backlog grows slowly, so the last promise always takes the whole quota. The others then starve for a week |
| Remember the promised parts by name | A growing log regroups pages, so the names change |
| **Remember two positions of the log, and promise only with room to spare** | Chosen |

A device remembers, for each mailbox, up to where its revisions and their attachments were last all there, and when. For a week a plan that overflows takes those first.
Edits count as left only if they leave 640 KiB spare, the largest revision, or an eighth of a smaller quota. Attachments must leave twice that, so that edits can follow them. Later things pass through the spare by turns.

Only the next part for the reader that spoke last goes ahead of the promise. Without that, a quota of a few pages could pass nothing for a week.

## What it costs

- Of the usual 16 MiB, 15.4 can be called left, or 14.75 with attachments. More is still deposited. `sync` then says that it is too large, and how it will pass.
- Beside a full promise, another reader gets as little as 640 KiB a turn by mailbox, until the week ends. It used to get half the quota.
- A plan that overflows is shared twice. One that fits is made as before.

## What can still displace a promise

Word of removals, which has up to half of the quota. A reader's acts and next part, if they are larger than the spare: that takes a lowered quota, or hundreds of acts. And a restore, of the author, which forgets the positions, or of the reader, which then lacks more than was left for it.
In each case the author still has the data, and the reader is told that it is behind. Word of removals and a reader's restore [have since been mended](bugs/word-of-removals-displaces-a-left-edit.md).

## Tests

`later-edits-drop-no-left-file` and `a-second-backlog-drops-no-left-edit` failed before. `a-left-backlog-starves-no-other-reader` holds the other side, and the transcript `attach_over_quota` what `sync` says.
My first form of the second scenario failed only 1 seed of 6: an author's own pages were already kept while their successors were absent. The gap was in the pages of others, on which its edit builds.
