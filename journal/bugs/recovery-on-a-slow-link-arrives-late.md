# A recovery on a slow link could reach some devices late

State: fixed

**Found by** a model, which ran every scenario by datagram to compare digests. It came after 0.5.0, and was never released.

**How it showed.** The vault is recovered on N, whose link has 64 kbit/s, and which alone has an attachment of 200 kB. Some or all of its peers still lacked N's revisions at the limit of 40 to 48 s,
and had them after 56 to 81 s in the four seeds that were timed. The scenario `discarded-attachment-never-sent` failed so in 12 of 1,200 seeds, and in 2 of 200 by datagram. `aced9cc9` never did in 1,885.

**Cause.** In [a crowd](../crowd.md) an answer may carry a whole page of 64 KiB, where otherwise 16 KiB is the most (`c4e71ae9`). A device takes any late answer for a crowd, and N's answers were late.
So its peers sent their backlog in one letter, which took 10 to 13 s to arrive and cannot be resumed. N saw nothing come meanwhile, gave up, asked the next peer, and got the same again: three times in seed 95.
With a source that stays busy and a reader that wakes for 6 s at a time, the page never arrived by a live path.

**Fix** (`serving.mayBeNarrow`). The usual limit holds for a peer that has other acts, has said within 20 s that its link is full, or still lacks the last long backlog that it was sent. It is offered pages, and keeps what has come of them.

**Our wrong guess.** The first traces were read from N's uplink. There a reader of chunks keeps the turn while requests for pages are refused, and a peer that has the pages tells the others only once it has the chunks too.
Both are so, but they cost little. We found the cause by asking why N received nothing at all for 8 s.

**Options.** At one failure in a hundred, failures say little, so we also counted the runs in which heads took over 30 s to agree.

| Try | Seeds | Over 30 s | Revisions past the limit |
|---|---|---|---|
| None | 200 | 24% | 2 |
| A turn of their own for pages (an earlier trial) | 600 | | 5 |
| A: on a narrow link, refuse chunks while any peer asks for pages | 200 | 13% | 1 |
| B: announce pages without waiting for chunks | 200 | 16% | 1 |
| A and B | 200 | 14% | 1 |
| A narrow reader waits longer for an answer | 200 | 25% | 2 |
| C: at most 3 KiB rides to a peer that has said that its link is full | 1,200 | 8% | 3 |
| A and C | 1,200 | 7% | 1 |
| No whole page to anybody | 600 | 4% | 0 |
| **No whole page to a peer that may be narrow** | 1,200, and 200 by datagram | not counted | 0 |

Dropping whole pages altogether would give up part of what a crowd gains. With the fix, the tests of a crowd's costs keep their limits; no large run was made of it alone.

**Elsewhere.** The other 68 scenarios with a link, a lag or a slow processor were run with 20 seeds each: 16 failed before, and 15 of those after ([which](../final-seeds.md#scenarios-under-other-seeds)).
Of 1,000 `--phones` seeds, 79 ran otherwise, and all passed before and after.

**What is left.** Seed 165 of the 1,200 fails in another way, as one seed of `aced9cc9` did: N is still sending the attachment after 145 s. It had sent 217 kB to one peer, 188 to another and 340 to two mailboxes.
That is the open bug of [an attachment that goes up several times](H5-late-on-slow-paths.md).
A busy source that also restarts between a reader's short wakes forgets what it has sent. If they have the same acts and no mailbox works, it goes on trying whole pages while that lasts.

**Test.** The scenarios `slow-reader-of-a-crowded-source` and `slow-reader-with-other-acts` each failed 20 seeds of 20, and now none. No scenario holds the rule about a full link by itself.
