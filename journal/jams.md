# Jams on slow links

How a link is judged narrow has been [replaced by measuring it](measuring-the-link.md).

**Decision.** An act crosses a link once. A pull lists the acts that its sender holds, pages only mention those, and a peer that is here
gets large urgent acts twice at most before it must ask. A device on a narrow link also limits what it can control: mailboxes get a share of the
link, and if peers' chatter fills it the device closes all but the paths that it needs. The code is `brief.go`, `jam.go`, `focus.go` and `repeat.go` in
`internal/schedule`, and `internal/replica/listed.go`.

This does not end the failures of `converge`. The last sample had one in 24,000 random histories, where there had been 1 in 260 ([what is left](#what-is-left)).

## The problem

In 101,500 default seeds and 72,500 with `--checkpoint 2`, 831 failed `converge`. They were run again with signatures stubbed out for speed, and 632 failed again:

| Slowest link | Failed | Cause |
|---|---|---|
| 64 kbit/s | 562 | the link was full, nearly always downwards |
| 256 kbit/s or more | 29 | mostly the same |
| none | 41 | 19 had one head and different records, which was a fault of merging. The rest were [stalls](#stalls-with-no-slow-link) |

For 100 of the first kind, every byte on the slow link was then accounted for, until the limit. These are the means, in kB, of the largest items:

| | Down | Up |
|---|---|---|
| urgent acts in live letters | 115 | 97 |
| urgent acts in deposits' heads | 72 | 21 |
| pieces and enclosed revisions | 81 | 72 |
| letters for other devices | 60 | 12 |
| the rest of letters and heads, mostly statements | 90 | 46 |
| receipts | 41 | 9 |

An admission holds a post-quantum key, so a few changes of membership make every letter 5 to 10 kB. The pieces hid more of the same. A page of acts had every act that
the reader's tips did not prove it to hold, which is all of them once history is erased. The next page then carried those acts again, as revisions.

## What was tried

The same 100 seeds. Each row adds to those above it.

| Change | Failed |
|---|---|
| none | 100 |
| urgent acts are not repeated; a stranger is called by token, and introduces itself when asked | 77 |
| mailboxes get a fifth of a narrow link; timeouts stand still while it is full | 45 |
| pulls list acts, pages mention them, a half-fetched page is finished, and pushes take fewer paths | 6 |

That left 77 of all 831. Work went on with the 130 that came nearest to their limits:

| Change | Failed, of 130 |
|---|---|
| receipts and answers to calls are paced | 27 |
| paths are closed while chatter fills the link | 14 |
| waits for a source no longer follow a mailbox's slowness, and absent peers are asked last | 10 |

At the end each rule was taken out alone, on the first 100 seeds:

| Without | Failed | Mean share of the limit |
|---|---|---|
| nothing | 0 | 0.43 |
| lists and mentions | 28 | 0.84 |
| any limit on mailboxes | 12 | 0.63 |
| sending urgent acts only twice | 3 | 0.50 |
| closing paths | 3 | 0.49 |
| timeouts that stand still | 0 | 0.43 |
| the `full` mark in letters | 0 | 0.42 |
| holding back repeated requests | 0 | 0.44 |

The last three gain nothing that this sample shows. Each answers something seen in a trace, and the mark took a harder set from 19 failures of 120 to 12, which may be chance.
They are the first to try removing. Two older rules did go: greetings to strangers by one path after another, and calls that took turns on a narrow link.

**Wrong guesses.**

- Six earlier rounds tuned when to send again, on the guess that retries were the waste. They took eleven shrunk failures from 96 of 220 runs to 17, and no further. Most of the
  waste was in first answers.
- Closing paths was first allowed on any narrow link. On a source it broke its readers' transfers, and 8 of 30 seeds of `backlog-goes-up-once` failed. Only a device that is behind does it now.
  It stops once the link is idle, since a server that drips also makes a link seem narrow.
- Offering in place of enclosing, whenever the link seemed narrow, made 12 of 60 overloaded returns miss 30 s. A busy processor looks like a narrow link.
- Not asking for a stale short statement to be spelled out starved running copies, whose statements are always stale.

**Not built.** Moving acts out of deposits' heads into a part would make first reads small. But a reader must see every removal in a read before it takes any head, so it
would wait a round trip longer.

## What a removal pays

A removal whose signer the reader knows still rides in every letter that carried it before, up to 1 KiB, and heads are unchanged. Two cases are later than they were:

- If a relay drops both copies of a removal whose signer the reader does not know, it comes one pull later.
- While a device on a narrow link is catching up with a peer, its reads of mailboxes are up to 40 s apart.

## Stalls with no slow link

| Stall | Now |
|---|---|
| A restored device knew only a peer's earlier identity, and that peer thought that they agreed | a call for a device that is not paired is answered, and a deposit with no admission gets "who are you?" |
| A device rested on an approval that the dismissing device had never stored, so the dismissal did not convince it | the dismissal also answers the approvals in the letter |
| Another's edit whose attachment was lost everywhere was local-only for ever | it is not counted |
| A pull from a peer that had gone held up chunks that another peer had | such a peer is asked last, and yields the lane |
| Servers that dripped kept a transfer, while the source took them for a queue of its own | paths are raced. Of the shrunk script, 14 of 60 seeds failed before, and 1 of 120 after |
| Overloaded devices called by every mailbox before the relays' answers were read | those calls wait 5 s. Of 120 seeds none misses 30 s; 2 of 24 did |

## What is left

| Run | Failed |
|---|---|
| the 831 seeds | 9 |
| 24,000 fresh seeds, half with `--checkpoint 2`, of which only the 1,502 with a 64 kbit/s link were run | 1, by 8% |
| 1,500 fresh seeds with `--phones` | 0; an earlier 2,000 had 1, since fixed |

These are of 0ce2f08, with stubbed signatures. Any change of bytes picks other failing seeds.

- Most have a 64 kbit/s link and several renewals or recoveries within seconds. Three to six mailboxes each return tens of kilobytes of heads, which are asked for before the device
  knows that its link is narrow. A script with four renewals and sixteen edits in four seconds, beside one such device, failed 14 to 16 of 24 seeds when last run, a few commits earlier.
- In `--checkpoint 2` seed 504419, a device that is still joining never accepts its dismissal. The vault has 97 acts. This is not diagnosed.
- A device admitted by one that has since been removed is unknown to the others, who keep only one relay and one mailbox at home. If both of those lie, the two sides do not meet.

## The check

Heads now get no time for attachments. Taking the larger of 30 s and the time for the bytes, in place of their sum, would have failed 15 more of 1,707 runs with slow links,
and was not adopted.
