# A recovery on a slow link can reach some devices late

State: open

**Found by** a model, which ran every scenario by datagram to compare digests.

**How it shows.** The vault is recovered on N, whose link has 64 kbit/s, and which alone has an attachment of 200 kB. Some or all of its peers still lack N's revisions at the limit of 40 to 48 s.
The scenario `discarded-attachment-never-sent` failed in 12 of 1,200 seeds (4 of the first 600), and in 2 of 200 by datagram.
It is a regression: `aced9cc9` never failed so in 1,885 seeds. That did fail once in another way, not traced: in seed 635 N was still sending the attachment after 145 s.

**The peers do catch up.** With the limit for revisions lifted, and every other check kept, the first 600 seeds all pass, and so do the other eight that failed. Seconds into the settling until the last peer had N's revisions:

| Seed | Took | What the trace shows |
|---|---|---|
| 95 | 62.6 | 1, 2 and 3 below |
| 132 | 80.8 | 1, for 17 s. Then N's deposit shares the link too |
| 456 | 56.1 | 1 and 2 |
| 506 | 62.6 | 1 and 2 |

**Cause.** Revisions wait for an attachment in three places.

1. On a narrow link `serving.crowded` serves one reader and refuses the rest, whatever each asks for. A reader of chunks so keeps the turn while the others' requests for pages are refused.
2. That reader's pages and chunks share the link. In seed 95 it also gave up on ranges that were only queued, and they came twice: 20 kB of pages took 28 s from the first request.
3. A peer that has the pages tells only N, since an author that is here tells the others (`speaker.takeNews`). They go on asking N, and are refused.
   In seed 95, C learned from A's check-in, 10 s after A had the pages, and then had them in 0.6 s.

The rules in 1 and 3 stood at `aced9cc9` too. **Which change made them bite was not found**: no bisection was run. It is older than the [move of the scheduler's packages](../scheduler-packages.md).

**Tried.** A turn of their own for pages, so that a reader of chunks keeps out no reader of pages. Seed 132 then passed, but 5 of 600 failed, so it was dropped.

**What might cure it.** Not tried: on a narrow link, refuse chunks while any peer waits for pages, and have a peer announce the pages that it has got from such an author, without waiting for its chunks (`speaker.tell`).
Bisect first. At one failure in a hundred, each step needs about 600 seeds.

**Test.** `lab/sim/known/recovery-on-a-slow-link-arrives-late.txt`.
