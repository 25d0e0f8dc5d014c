# The server list, version 3

**Decision.** A vault ranks servers by its keyed draw divided by their weight, and puts off any that would break a cap. Beside its six mailboxes it has three **anchors**, which alone decide what `sync` may claim, and every edition tells which those were before.
An offline key signs a **charter**, which names the keeper's key and the operators that are vouched for. Whoever holds the latest edition can make the difference from any other. Each device may offer servers of the owner's own.

[The specification](../docs/spec/server-list.md) has what is built. It was designed first, on `lab/ranks`, a seeded model with no network and no devices, and then read critically and built by another. The tables up to [what building changed](#what-building-changed) are the model's, and were not run again.

## The problem

An earlier study by a model ran 300 relays and 40 mailboxes, and could not keep the pool. A small volunteer got six times a company machine's load. A key has one address, so a hotel, a browser or a NAS behind a NAT has no way in.
Names are believed, and the signing key must be at hand for each change. The reader refuses unknown keys, so each cure would be a break of its own. The new version was asked for all of this:

- Ranks use integers only. Each server's load is within 25% of its weight's share, and a change moves at most twice the vaults that it must.
- Vaults spread over operators and networks. **Strangers**, servers that nobody has vouched for, hold at most two of six mailboxes and never both relays.
- Each vault has two anchors. An author's and a reader's mailboxes [overlap](what-sync-claims.md) across any two editions, and one dead mailbox fails nobody.
- A device that was off for 7, 30 or 90 days finds the others, with a tenth of the servers leaving daily and the keeper down.

They could not all hold. [Where they conflict](#where-the-requirements-conflict) says what gave way.

## What others do

Read from Tor's specifications and Syncthing's source. Neither was run.

| | Tor's directory | Syncthing's relay pool | Taken here |
|---|---|---|---|
| Trust | authorities sign a consensus | unsigned JSON over HTTPS | a signature, so that any server can hand it on |
| Growth | unknown keywords are ignored, and some protocols are marked as required | unknown JSON keys are ignored | Tor's two rules |
| Load | measured weights, with a cap on unmeasured ones | up to 100 relays at random, tried by latency in steps of 50 ms | weights, with a cap on claims |
| False names | two relays to an address; a path has one of a /16, and one of a family, whose members name each other | a test on joining, which lasts an hour | caps by network; names count only if vouched for |
| Stability | three guards, kept for about 120 days; fallback directories built in | some permanent relays | anchors, which do both jobs |
| Differences | line edits from a named consensus, kept for 72 hours; 37 kB against 625 | none | by entry, with no history |

Neither has our main difficulty. Their clients choose alone, while devices that have not met for months must choose the same servers from different editions.

## The rank

The **mixed** pool has 28 vouched mailboxes of ten operators and 12 strangers, of sizes 1, 2, 4 and 10. The **volunteers'** pool has 10 vouched and 30 strangers. Load counts the usual three seats, which carry the traffic.

| Candidate | Is |
|---|---|
| today | no weights; no name twice before each has had a turn |
| weights alone | draw over weight, with no cap |
| names | today's turns, with weights |
| line | weights laid end to end, and three evenly spaced points |
| lanes | the keeper puts each operator in one of three lanes, and all strangers in the last; a vault takes one from each |
| **chosen** | draw over weight; turns by vouched operator or by a stranger's network; two strangers in six |
| logarithm | that, with the textbook score, -log(draw) over weight, in fixed point |
| one in three | the chosen one, with one stranger in each three |
| fitted | the chosen one, with weights that the keeper bends until 30,000 sample vaults load each server rightly |

Load is the least and most of any server over its share, in five pools of 50,000 vaults. Moves are the worst of five pools, over what the change of shares demands.
A single change is a server leaving, joining or doubling its weight. Capture is the share of vaults with three hostile mailboxes of six.

| | Load, mixed | Load, volunteers | Moves: one change | Moves: a day's churn | Capture: ten names | Ten that claim 100 times the size | µs for 340; 2,000 |
|---|---|---|---|---|---|---|---|
| today | 0.35 to 5.08 | 0.35 to 4.95 | 4.57 | 6.23 | 10% | 10% | 78; 394 |
| weights alone | 0.89 to 1.07 | 0.89 to 1.07 | 1.22 | 1.87 | 10% | 100% | 86; 413 |
| names | 0.79 to 1.07 | 0.86 to 1.09 | 1.12 | 1.85 | 11% | 100% | 91; 421 |
| line | 0.93 to 1.07 | 0.94 to 1.07 | 21.2 | 9.40 | 0 | 100% | under 2 |
| lanes | 0.69 to 1.62 | 0.37 to 5.43 | 1.29 | 1.72 | 0 | 0 | 77; 432 |
| logarithm | 0.88 to 1.12 | 0.75 to 2.02 | 1.16 | 2.00 | 0 | 0 | 129; 593 |
| one in three | 0.62 to 1.24 | 0.37 to 4.05 | 1.22 | 1.86 | 0 | 0 | 104; 522 |
| fitted | 0.90 to 1.12 | 0.76 to 1.86 | 1.39 | 2.13 | 0 | 0 | as chosen |
| **chosen** | 0.79 to 1.07 | 0.72 to 2.32 | 1.12 | 1.85 | 0 | 0 | 93; 497 |

Times are for twelve ranks with the real keyed hash: medians of three on an overloaded machine, whose runs differed by up to 30%. Most of it is the hash, so time decides nothing.
Only "weights alone" gave a vault one operator twice among its usual three, in 8.6% of vaults. The chosen rank never gave an attacker both relays, where "names" did so in 57%.
The lanes were filled greedily and never rebalanced, so a cleverer keeper would do better in the mixed pool, though not in the other.

The logarithm is the close second. In 100 fresh mixed pools both stayed in bounds: 0.85 to 1.19 against the chosen 0.78 to 1.10. The quotient errs on the safe side there, and is one division that any language gets right.
Above all, **with equal weights it is today's rank exactly**, which a test holds against the product's. So one function ranks every version, and rewriting a list as version 3 moves no vault.

## Where the requirements conflict

### Two anchors are one too few

Today an author writes four of six and a reader reads three. That has no slack: once one of the six differs, they can miss each other. The share of vaults in which they can, between editions some days apart:

| Days | 4 and 3 of six | The same, with two anchors among the six | 2 and 2 of three anchors |
|---|---|---|---|
| 1 | 45% | 35% | 0 |
| 7 | 99% | 96% | 0 |
| 30, 90 | 100% | 100% | 0 |

The product makes up for that by also using the editions that its peers may be on. That needs their mailboxes, and after 30 days 77% of vaults have none of their six left.

Editions far apart share only anchors. With two, either the author must write both or the reader must read both, so one dead anchor fails somebody. A test tries every pair of counts for up to nine mailboxes. **So there are three, and each side needs two.**

They are **beside** the six, and never stand in for a usual mailbox. With a third of the pool dead, the busiest survivor carried this much of its share, although the anchors were of the largest size:

| Anchors in the pool | 3 | 6 | 9 | 12 |
|---|---|---|---|---|
| As ranks four to six | 3.05 | 1.81 | 1.39 | 1.28 |
| Beside the six | 1.20 | 1.16 | 1.18 | 1.20 |

The prices:

- A statement goes to 8.2 mailboxes and not six. The [last three that were added](six-mailboxes.md) cost 6 kB a deposit. In return an earlier edition is used only to fetch a backlog.
- By arithmetic, each of six anchors has a slot for half of all vaults, against 15% for an average mailbox. A pool of 40 should have nine or twelve.
- By arithmetic, if 40% of all servers are dead, anchors included, 35% of readers exit 7, against 18% today. Two anchors would fail 64% on one side. Edits move all the same.

### "Any two editions" needs a rule for changing anchors

Anchors die too. Each change of them begins an **era**. The first design kept the overlap by three rules, and [lost to a simpler one](#eras-without-a-wait). The model replaces one vault's anchors for two million days. Devices use stale editions, and replaced anchors stay up and never hear of it.

| Rules | Readers that succeeded and missed a deposit |
|---|---|
| all three | 0 of 1,013,510 |
| without: a device counts no anchor that knows a later era than its own | 16% |
| without: the wait begins only once the other two groups know of the change | 10% |
| without: the changed group counts for nothing during a wait of seven days | 1.4% |

Any two of three include an unchanged group, which turns an old device away until it has fetched the edition. Seven days later, all that such devices left has expired. No device's clock is involved.
So one group can change in a week, and during that week no anchor is spare: one that is dead in another group does fail a `sync`.

### Anchors must be exempt from the churn

The share of vaults with no server left, for a device that was off. The keeper plays no part, since any survivor hands on the edition and an anchor has the peers' statements.

| Days | Of its six | Of its twelve | Of its three anchors | Of all six anchors | Of all six, if they too leave by a tenth a day |
|---|---|---|---|---|---|
| 7 | 1.9% | 0.02% | 0 | 0 | 2% |
| 30 | 77% | 59% | 0 | 0 | 77% |
| 90 | 100% | 100% | 0.16% | 0 | 100% |

Anchors here leave by a thousandth a day, and are not counted among the six or twelve. Each figure is of 500 pools. If they leave like the rest and the keeper is down, no design helps: 0.03 of 340 servers are left after 90 days.
If the keeper is down for all 90, nobody replaces a lost anchor, and 2.7% of vaults have fewer than two. They sync, and exit 7.

### The cap on strangers beats load by weight

Seats that strangers may not take fall to the vouched. No rank avoids that: with a tenth of the relays vouched for, they carry half of all seats.

| Vouched, of 40 mailboxes | 32 | 24 | 20 | 16 | 10 | 6 |
|---|---|---|---|---|---|---|
| Load over share | 0.80 to 1.08 | 0.84 to 1.14 | 0.79 to 1.40 | 0.77 to 1.52 | 0.72 to 2.33 | 0.69 to 3.26 |

| Vouched, of 300 relays | 240 | 180 | 150 | 90 | 30 |
|---|---|---|---|---|---|
| Load over share | 0.85 to 1.07 | 0.72 to 1.18 | 0.68 to 1.30 | 0.59 to 1.90 | 0.50 to 5.11 |

The relays' row is one pool of 600,000 vaults, with about 3% of noise on the smallest. **The cap wins.** No server was over by 25% while 60% of them were vouched for. For no relay to be under by 25% it took 80%.
A capacity plan must count on vouched relays for half the connections at least. The keeper ranks sample vaults, and shows each server's real share and any that is over.

Two things follow. If the offline key vouched for servers, a tenth leaving daily would leave 4% of them in a month with nobody tending the pool. So **it vouches for operators' keys**, which vouch for their own servers.
And a new pool has vouched for nobody, so a hard cap would leave a vault one relay. So strangers fill seats **when no vouched server is left to take them**: with under four vouched mailboxes, or no vouched relay.

### Spreading over operators beats it too

| One operator's share of the weight | 10% | 25% | 33% | 50% | 67% |
|---|---|---|---|---|---|
| With one seat in each turn | 0.83 to 1.02 | 0.75 to 1.09 | 0.70 to 1.16 | 0.58 to 1.43 | 0.47 to 2.08 |
| With two | 0.91 to 1.03 | 0.94 to 1.02 | 0.94 to 1.03 | 0.91 to 1.09 | 0.84 to 1.33 |

So the charter may give a large operator two seats among the mailboxes, and never three. The study's pool has 30 machines of one company and ten of volunteers. With sizes of 4 to 1, the busiest volunteer falls from 8.8 times its share to 4.5, and no further.
That pool needs a second large operator. For the same reason weights mean little on a short list, where no mailbox can have more than a third of the seats.

### A replacement is two changes

When a server is replaced by its like, the others' shares stay. But the leaver's vaults spread over all, and the newcomer draws from all. Measured against the net change that is 1.95 times in the mixed pool, 2.24 among relays and 3.48 among volunteers.
Each half alone stayed under 1.9 in all three pools, and so did a whole day's churn. We take the bound to be for each change.
A newcomer could inherit the leaver's draws instead. That was not built: whoever knocks a server out could then be handed its vaults.

## What the design got wrong at first

- **I expected to need a logarithm,** and a keeper that fits the weights. Fitting gains little, and moves 2.13 times the vaults in a day.
- **A cap on a network's weight is not enough.** A weight cannot fall below 1, so 200 servers in one network were among the usual three of 27% of vaults. With eight to a network that is 4.3%. With no keeper's cap it is all vaults, though only one seat.
- **Caps by network only set a price.** With 200 networks an attacker holds two of the usual three in 82% of vaults. Only vouching keeps the third, and the anchors.
- **Weight by age helps only if age predicts something.** If every server is as likely to leave, 10% of seats are lost daily with it or without. If most newcomers stay a day and a few stay for months, it cuts 9.9% to 2.3%.
  It is kept, though where all leave alike it makes a day's difference 12 kB and not 5.
- **I expected a binary list to be smaller.** Packed, it is not.
- **I expected today's product to miss an edit** when two devices each skip many editions. In 15 scripted runs of real devices, five of them with no change of servers, it did not. Old mailboxes stayed up in all of them.

## What building changed

### Eras without a wait

The three rules needed a new greeting from every mailbox, a keeper that collects proof of who holds an edition, and a week for each change. A dead anchor in a second group would have kept the first from settling.

But a device already knows the edition that each peer last stated. What it lacked was the anchors of an edition that it had skipped. So a former anchor now stays on the list, with the serials between which it was one.
**The device that is ahead counts every era since the one that its peer last stated.** That includes the peer's present one, since a device only moves forward. If the reader has seen a statement from after the write, that statement names the edit.

| | Three rules | History in the list |
|---|---|---|
| Needs from mailboxes | their era, in the greeting | nothing |
| Anchors that may change at once | one group a week | any |
| Costs | a keeper's bookkeeping | an entry for each former anchor, for good; a mailbox or more for as long as a peer has not stated the new edition |
| Fails when | two anchors never hear of an edition | a publisher deletes a former anchor; a disk is put back across a change, and its author and it each miss a different one of the two that stayed |

Both rest on the publisher, which can hide edits anyway. The loser's model is `Eras` in `lab/ranks`.

### The rest

| Designed | Built | Why |
|---|---|---|
| One array of servers, with `addrs` and a weight for each role | `relays` and `mailboxes` as before, with `also` and `weight` | Servers' lines, the commands and people's scripts keep working. A server in both roles is listed twice |
| Every new list in version 3 | The lowest version that can say it | Nobody must upgrade for a list that uses nothing new |
| Sign the tree as parsed; refuse repeated keys | Sign what was understood, with defaults left out, and unknown keys as they are | One form is written and signed. A reader that took the other of two repeated keys would fail the signature |
| `changed` in each entry, sorted keys, unique prefixes | The device sends a short hash of each piece of its text | No signer keeps that field right, and it works across charters and versions. The 2 kB go up and not down |
| The charter's number in statements | In the high bits of the serial that they have | No new field |
| Weight 0, and `until`, as two more states | `retiring`, as before; `until` is only a date | One state |
| One stranger in two relays, and a rule for standing in | One in five | The first two are the same, so the tables hold. Stand-ins fall more on the vouched |
| Vouches checked at each reading | When a list is taken in | They were half of the time: 37 against 20 ms for 340 servers, on a busy machine. What is stored was put there by a device that could set any list |
| Anchors visited only to deposit and to `sync` | On standby, as ranks 4 to 6 are | A daemon's edits reach them too, and peers on different editions meet there live. By arithmetic each of twelve anchors of 40 mailboxes then holds 2.7 times the average's leases |
| One act for all the owner's servers | One for each device, by its link key | A NAS is locked. Offers cannot cross, and a thief's ends with his removal. But a renewal ends one too |
| A changed address keeps its path | It makes a new one, as before | It costs one handshake, and seldom. Weights and capabilities are outside the path |
| `udp://`, `datagrams`, four URLs | Not built | A ticket already shows who takes datagrams, and any server hands on the list. [The keeper's entry](the-keeper.md#addresses) has more, and `private` |

## What was measured

Real devices and servers, in one process, on a virtual clock and a network in memory, unless it says otherwise.

**The claim.** Three devices take 30 seeded turns behind changing firewalls, for three seeds. Half the turns bring an edition that replaces a fifth of the mailboxes and up to two anchors, and half the time the publisher is out of reach. Replaced servers stay up, and a removal moves the vault midway.
No `sync` succeeded without an edit that had been called left, and none failed with all mailboxes up. With only the latest era counted, one of the three seeds failed before the removal was added, and a scripted case fails.

**Time off.** A device was off for 7, 30 and 90 days, with a tenth of 2 relays and 10 mailboxes leaving daily, in two steps. The publisher was up, down at its return, or down throughout; in the first two an anchor died too.
In all nine, its first `sync` succeeded with the peer off, and brought a backlog of 56 kB. The servers that were gone refused at once. With all of them silent instead, and the publisher and one anchor too, it took 0.6 s in each of eight runs.
The simulator has three such scenarios with 6 relays and 18 mailboxes, which passed ten seeds each. It does not fetch, so there a device whose publisher is down gets the edition from its peer, at the anchors.

Random scripts of the simulator were run once with 14 mailboxes, for two minutes each way. With an own mailbox beside the list, 109 passed. With anchors, 97 of 98 passed.
In the other a thief forges evidence against a server that was never listed. Any list that is followed lets that through, and the checker does not expect it.

**What anchors cost,** by TCP alone, with the peer off and no anchor among the six. Bytes of payload both ways, the most of three runs, which differed by under 1%. Datagrams were not measured.

| | No anchors | Anchors |
|---|---|---|
| A `sync` that leaves one edit | 34.8 kB | 43.5 |
| The `sync` that reads it | 28.9 | 35.0 |
| One edit by a daemon | 18.5 | 23.6 |

**Differences,** for 340 servers, 60% of them vouched for. The list is 96 kB, and 30.6 gzipped; for 2,000 it is 562 and 176. Each request is 2.1 kB.

| Changed | Nothing | Two servers | A tenth | All |
|---|---|---|---|---|
| The answer | 5 bytes | 1.2 kB | 12.0 | 30.5 |

An answer takes a server 0.1 ms. The text in it is not compressed, since that would be work for each request on a relay's event loop. By arithmetic it would save about half.
A publisher that does not serve the edition's own tag sends the whole as well, to the one device of a vault that asks it.

**Time,** on four quiet cores, as the range of three runs.

| Servers | Reading a stored edition | Ranking both roles |
|---|---|---|
| 340 | 8.4 to 9.2 ms; 11.1 to 12.7 when the text was scanned three times | 0.22 to 0.25 ms |
| 2,000 | 50 to 53; 56 to 64 | 1.4 to 1.6 |

Reading is far from the roofline: one signature and a hash of 96 kB are under 1 ms, and the rest is JSON's tree of values. Each start reads the list that was set and each edition that is kept. So on a list with anchors only those that a peer has stated are kept, and not the last four.

**A silent NAS** beside a list holds a `sync` for 2 s, as any hung mailbox that it can do without does.

## What the builder got wrong

- I first asked the publisher whenever a peer was on a later edition. That would have sent it every device, and not one of each vault.
- My test of anchors as the last mailboxes left passed without the code for it. On a list of 13, the anchors were among the outer mailboxes anyway. It now has 200 dead ones.
- I first had a new charter start the serial again. Anchors' history is in serials, so that would have rewritten it.

## What a keeper should do

- A weight is the server's claimed size, held to what probes bear out, with 16 for the smallest machine. A mailbox starts at an eighth, which doubles after 1, 3 and 7 days. No other reweighing is published more than daily.
- A network is an IPv4 /16 or an IPv6 /32, of the address that was probed. It has at most eight strangers in each role, the oldest. Together they weigh at most a fiftieth of the vouched weight, if there is any.
- Anchors are the oldest and largest vouched mailboxes, about a quarter of the pool. No operator is in two groups if there are three. Each group has a `wss://` address if it can, or a browser that slept has no way back.
- It stores an edition durably before anyone sees it.

## Not known

- The anchors' load in a storm, and any of this in a browser. Load is counted in seats, as if all vaults were alike.
- A vouched operator that turns hostile keeps its seats until a person signs a charter, unless the keeper has a proof against it.
- A newcomer with only the words, and an edition far from its sponsor's, does not try the anchors. The whole code works.
- In a vault whose only servers are its own, a recovery or a renewal that ends the offering device's keys leaves it with none, and a move to a new vault does not carry them along.
- Two devices that each replace their offer with other keys, unheard by the other, may for a while count no common mailbox.
