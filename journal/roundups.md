# Who tells whom after an edit

**Decision.** Replaced by [exchange.md](exchange.md). Each receiver now acknowledges to the author alone, and the author tells the others who holds the edit in a few
bytes, called a word. A word is hearsay, so it is only a reason not to send that edit again, and never counts towards synced.
[docs/spec/sync.md](../docs/spec/sync.md#exchanges) has the rules. What follows is how version 1 worked, and why.

**Problem.** `offline-week` failed on a slow machine, and its profile was flat: nothing above 10%. So we counted messages by the function
that sent them. With six devices online, one edit took about 24 sends, 80 receptions and 18 check-ins. Only the first 12 sends, the edit and its
acknowledgements, were the main job.

| Where the rest went | Why it was there |
|---|---|
| Each receiver told every other: 10 sends, 50 receptions | or they would take each other for lagging, and poke and upload |
| Each receiver checked in with three mailboxes, 5 s later | to hold the author's receipts against them |
| And again after 20 s, unless it just had | so that an author which had gone offline would find the acknowledgement |

## Options

| Option | Verdict |
|---|---|
| Acknowledge to everyone at once | on paper: still 50 receptions, and now on the edit's own path |
| The author says "all have it" in a few bytes | hearsay. What a peer holds must come from its own signature, or a locked thief could stop devices from sending |
| **The author passes on the signed acknowledgements, with its receipts** | chosen: 10 receptions that were being made anyway |
| Compress that letter, whose statements are nearly alike | not built: it would cost more processor time than it saves |
| Recheck only every ten minutes | a lie would be proved later than before, and the scenarios demand 30 s |
| **Recheck only if the mailbox has not shown the deposit** | chosen: every deposit of an edit is now announced to watchers, which we guessed would cost a third of a check-in |
| Put the later check-in off by five minutes | it would only have moved the cost past the end of the lab's run |
| **Drop it once the roundup shows that the author has the acknowledgement** | chosen |

In the simulator, a second edit in a vault of four went from 12 or more check-ins to 3. The first edit after pairing still draws rechecks,
since a device does not yet know whose each slot is.

**What it gives up.** A mailbox can announce a deposit and still hide it from check-ins. Its victim then has the news, and the receipt stays
stored, so the lie is proved at the next wake and not within seconds. And it saves no bytes: a burst of edits costs a fifth more ([figures](figures-on-a-quiet-machine.md#again-at-1c0eb2a)).

## What went wrong

| Fault | Found by | Fix |
|---|---|---|
| Receipts that ride in one mailbox's notice arrive before another mailbox's own notice, and set off rechecks | a trace | decide when the recheck is due, not when the receipt comes |
| A copy of the author cannot read the roundup, and had relied on everyone's announcements | a scenario, then 1 of 1,000 and 1 of 1,500 `--copies` seeds | no waiting for an author that was lately copied or restored; an envelope under a device's own key makes it ask |
| A stored receipt, no longer cleared by a recheck, kept out the one that showed a twin | the NAT lab | one of each incarnation is kept |
| A device claimed to be current on a statement that the lab's hook did not report | the checker, 4 times in one full run | the hook reports passed-on statements too |

## It saved no processor time

We expected the workload to pass once edits took fewer messages. It did not improve at all, at first because under load the roundup came after everyone had given
up waiting for it. So the waits were made to grow with the slowness, and the return was [paced evenly](storms.md#even-pacing).

Single runs on a shared machine then seemed to show a gain. Only at the end did we run old and new side by side, at half size on 16 cores each, once:

| | 02ce64b | 1c0eb2a |
|---|---|---|
| Violations | 0 | 0 |
| Seeding, which shows the cores' speed | 12.8 s | 13.6 s |
| Processor seconds: devices, mailboxes, relays | 535, 173, 89 | 564, 181, 89 |
| Seconds over 90% busy | 11 | 19 |
| Busy after the crowd, with 150 edits a second | 40-60% | 36-45% |
| Edit to peer, p99; path back to current, p99 | 6.3 s; 11.1 s | 8.0 s; 13.7 s |

**Allowing for the cores, the cost is the same, and the crowd's p99 is worse.** That is although the lab itself had become 13 s cheaper. We had counted messages, and the
cost is in signatures: a roundup has as many statements to verify as the announcements had, and each notice adds a slot's signature and two receipts. Notices cost 8.5 s more, and
peers' receipts 7 s more. An old receipt that a stored one covers is verified each time it comes, which is waste. A wake every 10 s to read the clock, and `stale` warnings
raised during the week offline, are new costs too.

It stays because it had by then been read, simulated and checked together with the fixes that followed it, and not because it won. The next step is the same paired run with
fdc6e5c and d145bf2 taken out in turn. If neither shows a gain, they should go.

**The lesson.** The machine's speed wandered by up to 1.8 times within two hours. Only runs made at the same moment can be compared, and we should have begun with those.
