# Paths are judged by what they deliver

**Problem.** One path that delivers must give agreement in 30 s. But a device chose its sources by greetings and heads, which [a server that drops everything large](bugs/servers-that-pass-only-small-packets-hide-the-one-that-works.md) still passes.
And the cure must not feed [a starved crowd](starved-devices.md), where everything is late and nothing is lost.

**The check came first.** `sim --one-path` makes one server of up to eleven honest. The others drop packets over 200 bytes, 900 or 5 kB and withhold parts, or are silent or down. The reader is online, returns or wakes, and in a quarter of the scripts its timers are a second late.

## The rule

1. A lane that has failed and has had nothing for 2 s **searches**. It sends one probe by each open path, 250 ms apart: a range of 12 KiB, or a pull if it has no offer. The first path to bring all of its probe gets the lane.
2. It probes a peer only if that has spoken since the failed request. Otherwise the peer has gone, or everything is late, and no path is at fault.
3. That pace needs proof that answers are lost and not late: a peer has promptly echoed a later statement, or a mailbox has promptly denied a part. Without proof it waits 8 s, gives each probe 1.7 s, and stops at any piece. While its own link is full it does not search.
4. After 3 s more it is **starved**. It opens five relays and six mailboxes, and says so in its statement, as for servers that are down. If every mailbox has denied a part, it does so at once, since a `sync` does not stay.

No format changes, and no server.

## What each step gained

Each row includes those above it. Cells are scripts that fail, on TCP, with datagrams and with gateways.

| Step | Of 500 | Of 1,000 |
|---|--:|--:|
| Before | 85; 71; 74 | |
| Probes, the further ranks, and no wait for a pull by another link | 45; 19; 32 | |
| A prompt `busy` is not believed. The author had taken what a server dropped for a queue on its own link | 4; 5; 4 | |
| A request that a later one has overtaken is served. It had been dropped as a replay | | 6; 6; 7 |
| One peer in each pass, and starving by the clock, which also ends the turns after an outage | | 2; 4; 7 |
| Denied attachments count, if two mailboxes deny them; rule 2 | | 2; 3; 4 |
| The statement is deposited during a fetch. A second answer encloses nothing, so that it passes where the first did not | | 1; 0; 1 |

## Options that were not built

| Option | Why not |
|---|---|
| Adding the standby links to the lane's sources, each with the usual timeout | By arithmetic: late timers make that 4 s or more, and there are eleven paths |
| Probing all paths at once | On a narrow link eleven probes are 18 s of queue |
| Letting the author go deeper when its reader stays behind | It cannot tell a reader that gets nothing from one that is slow, so every crowd would do it |

**A wrong guess.** We first called a device starved once every path had had its probe. Offers, refusals and new links each made a path due again, so that moment could come 20 s late.

**Two faults on the way.** At first the quick pace was the rule, and the slow one was for a link that was known to be narrow. But a link of 64 kbit/s is often not known to be. Probes then fetched each range two or three times, and `acts-are-mentioned` failed every seed.
Asking for proof mended that, at a price: of 600 scripts with gateways 6 failed, where 2 had.

Probes that had fallen due on a narrow link left together, five to one mailbox. They now catch up only on a late timer, and a mailbox gets one.
`chatter-fills-a-slow-link` showed that, but it is a weak witness: it failed 4 seeds of 24 before the search, and 5 after.

## What it costs

- A pass is up to 17 probes, of which each that passes brings 12 KiB. Passes come ever more rarely, down to one in 13 s, and end two minutes after the lane's last try.
- While a device is starved, all devices of its vault hold five relays, and large deposits go to six mailboxes. An author that left in the middle of a backlog's upload can cause that too.
- A peer that loses an answer gets the next as an offer, which takes one more round trip.

**In a starved crowd** of 600 real devices on 0.45 cores, the search sent 7 probes in all, and one device called itself starved. Beside it ran the build from before: 1,315 violations and 23.2 messages a device, against 1,045 and 25.0 with the search, which finished more deliveries.
An earlier pair, beside other work on the same cores, had 2,284 and 25.5 before, against 2,983 and 23.3. So neither pair shows a difference.

## What the same scripts found beside it

A device without UDP never came back from an outage if its first relay was dead. Its other paths waited for that relay's dial, and only a report of its failure ended the wait.
The simulator leaves such reports out after 20 s, so by a reading the real programs did recover. The wait now ends by its own timer: `an-outage-ends-without-udp-or-the-first-relay` failed 20 seeds of 20 before.

## What the rule does not end

It needs a device that knows that it is behind. So it does nothing for [a dropped notice](bugs/a-dropped-notice-waits-for-the-next-round.md), or for [six mailboxes that hide even the head](bugs/an-edit-is-late-through-the-outer-mailboxes.md). Light devices have no search, since all their edits are small.

Nor does it end the tail of `fleet-servers-die-full`. In a run on a busy host, every delivery over 7 s was in one of three vaults whose five relays were all dead or lying, and which thus had only the one full mailbox.
Going on to a sixth relay was not built: an idle reader takes up to 26 s to learn that its own are dead.

Of 5,100 runs of `--one-path` on the final code, [8 are still late](bugs/the-search-for-a-path-can-be-late.md).
