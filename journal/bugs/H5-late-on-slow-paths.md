# On very slow paths, agreement is sometimes late

State: open

**Found by** the simulator, in [long runs](../long-runs.md), and traced by a model tester.

**How it shows.** Devices agree some seconds after the limit, or in one seed after 114 s. It takes a link of 64 kbit/s with changes of membership, or servers that answer seconds late.

**Cause.** Several.

- A reader asks for ranges on a path that its source has closed to spare its link, and waits 13 s.
- Slow servers make the link seem narrow and stretch each wait, so a transfer stays away from a relay that is prompt again.
- After an outage, a new path that comes up does not hurry those that are down. A recovered device is up to 21 s late at its first address.
- One page of acts was fetched from two deposits, and one jam has no single cause. Each showed in one seed, which later changes have shifted; neither was worked on.

**Tried.** Moving to the answer's path gave 5 failures of 100 for 9, which may be chance. Bounding the size of a page changed nothing (11 of 600). Hurrying the paths that are down cured a short script but not its seed, and adds dials to an outage.

**Done since.** The third cause is fixed, and the first two are rarer. Counts are failing seeds.

| Change | Measured |
|---|---|
| The first path of a role to come up hurries those that have failed, even if it is new | the tester's script: 7 of 40 before, 0 after. Scenario `new-path-ends-an-outage` |
| A device opens its paths again once it has caught up, and a reader keeps to the path by which a busy source last spoke | ranges: 9 of 100 before, 4 of 200 now. [Standby](H5-firewall-hides-shared-servers.md) had first made it 19 of 100, until it stayed closed on a narrow link |
| A transfer that has waited 2.5 s looks for a prompt path | slow liars: 10 of 1,500 before, 5 after. It was 5 of 200 before the other changes |
| A device whose kept paths bring only chatter for 10 s dials afresh, to discard the queues | `chatter-fills-a-slow-link`, which allows 75 s: 37 to 72 s before, 33 to 46 after, in six seeds |

The last came from a failure: that scenario had 3 s to spare, and an unrelated change pushed it over.

**Tried in vain.** Always keeping the vault's first path (7 and 13 of 100, against 6). Closing paths only after twice the chatter (15 of 100), or for 8 s (no better than ending it on catching up).
Trusting a prompt path despite one failure (3 of 1,500 against 5, which may be chance).

**Still open.** In the failing seeds two narrow devices have closed each other's paths, or slow servers have made a quick link seem narrow, so that it does not race its paths.
The simulator also still allows 30 s plus 1.5 times the bytes' time on the slowest links, where the promise has only the 30 s (F4, E5). Some of that is physics. The sum was not tightened, since these cases fail even with it. With the greater of the two in its place, 3 of 300 `--phones` seeds fail (1168, 1267, 1298) and none of 300 default ones.
Shrunk, each is one attachment beside two or more slow links. One was traced: a source at 64 kbit/s answers three readers' first requests at once, so all get the 100 kB only after about three times the link's time.
Against 30 s plus one sending, that script fails 36 seeds of 200.

Traced again, the source loses count of its own queue. A reader that has measured its rate asks for the next range, which is taken to show that the link has drained, though another reader's pieces fill it. The source then sends ranges twice, and the turn
passes to the slow reader, from which the quick ones must fetch it all again. None of these tries ended that, so none was kept:

| Try | Failing seeds of 200 |
|---|---|
| A request confirms nothing while another reader's pieces are unconfirmed | 32 |
| Only the request of the reader that was served last confirms | 29 |
| That, and the turn lasts until the reader's pieces should have left | 17 |
| Those, and a request confirms only up to that reader's oldest piece. By a reading, this makes quick links seem jammed | 13 |

A source whose own link is the narrowest sees the same rate from every reader, so it cannot tell which is quick. Once the slow one has the turn, two sendings are needed.

Default seed 11001216 and `--turns` 11000846 and 11001259 are of this kind. Shrunk, each has changes of membership beside a link of 64 kbit/s, and passes without that link, or with 30 s more.
In the first, a restored device spends its link on repeated acts before it fetches 60 kB of history; 15 of 20 seeds fail.

**Since the link is [measured](../measuring-the-link.md)**, none of these is gone. Counts are failing seeds.

| Script | Before | After | In the seeds traced |
|---|---|---|---|
| `attachment-goes-up-three-times` | 13 of 60 | 1 of 150 | the quick reader pauses to change paths, and its turn passes to the slow one |
| `ranges-on-a-closed-path` | 8 of 300 | 2 of 300 | the reader asks by a path that the source has closed, and a full link adds 10 s to the timeout |
| `slow-liars-keep-a-transfer` | 0 of 400; 5 of 1,500 earlier | 3 of 1,000 | the offer comes by the prompt relay, which has failed once, and the ranges go by a slow one |

Four more tries, in failing seeds of 800. Only the first was kept; the others are in `lab/trials/patient-readers.patch`. The slow liars were not worked on, and failed 1 of 600.

| Try | Ranges | Attachment |
|---|---|---|
| None | 16; 14 on a later commit | 7 |
| On a narrow link, no other source is tried for the last 35 kB | 9 on that later commit | |
| A reader with a low rate waits for the other readers' first windows | 13 | 9 |
| Ranges go by the path of a late offer | 13 | 5 |
| A turn lasts as long as all readers' windows need | | 4 |

**Test.** `lab/sim/known/ranges-on-a-closed-path.txt` and `attachment-goes-up-three-times.txt` beside it. [The slow liars](slow-liars-keep-a-transfer.md) and [large heads](large-heads-crowd-out-pages.md) are fixed. The last cause in the list has none.

**Changed tests.** `TestCosts` allows a backlog 150 device flushes on its way up, not 135. It took 135 before these changes, and 139 after. The likely one is the reader that keeps to the path of a busy source; that was not isolated.

## One that is fixed, and two more tries

`attachment-passes-snapshot` failed 11 seeds of 20, and fails none. One late answer made the source think itself in a crowd, so it put 80 kB of a snapshot in one letter.
Nothing can pass a letter, and the reader gave it up and asked again. Chunks now ride in an answer only up to 16 KiB.

Neither of these was kept. Counts are failing seeds.

| Try | `chatter-fills-a-slow-link`, of 120 | Ranges, of 500 and of 700 more | Attachment, of 400 |
|---|---|---|---|
| None | 3 | 4, 12 | 5 |
| A device that closes paths keeps the one by which it is fetching. A first run of 100 seeds had made this seem a cure | 3 | 15, 15 | 5 |
| A holder that is not the author refuses a second reader only if its link is known to be narrow | 3 | not run, 8 | 5 |

In two traced seeds of `ranges-on-a-closed-path`, no path was closed. Quick holders told the slow reader that they were busy, and it waited for each in turn. The second try is for that, and its gain may be chance.

## Longer waits at both ends

In five traced seeds, ranges lay behind other bytes on a link of 64 kbit/s. In four, the reader gave up after about 2 s and asked again by another path, which lengthened the queue.
None of these ended the failures, so none was kept. They are in `lab/trials/longer-turns-on-narrow-links.patch`. Counts are failing seeds of 500.

| Try | Ranges | Attachment |
|---|---|---|
| None | 4 | 6 |
| A narrow reader waits 5 s, and puts off standby and reads while chunks come | 3 | 8 |
| A reader waits 5 s for a source that has said `full`, or gives under 16 kB a second | 3 | 3 |
| That, and a narrow source keeps a reader's turn for 8 s | not run | 2 |
| All of them | 6 | not run |

## Chunks that came late

A model tester (the last record under load) ran seven loads at 5e32839 with round trips of up to 600 ms and up to 2% loss, on a crowded machine. Three missed the 30 s.
In the worst, a daemon lacked four or five chunks for over 50 s, with equal heads and peers that had them, amid many purges. Sixteen directed trials without purges took 5 to 22 s. A later tester traced such a run to [a snapshot that went first](H5-attachment-waits-behind-a-snapshot.md) and to [turns](H5-far-readers-wait-their-turn.md), which are both fixed.
