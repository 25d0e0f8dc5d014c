# Reaching past the first six mailboxes

**Decision.** A device visits the mailboxes of ranks 7 to 12, the outer ones, on suspicion and for half a minute at a time. `internal/sync/reach` has the rules, and
[the package](../internal/sync/reach/doc.go) lists them. A wake also reads ranks 4 to 6 after one second, if a usual mailbox has not answered by then.

## The problem
An earlier trial by a model worked out that with 40% of the mailboxes bad, all of the first six are for one vault in 480, and all of twelve for one in 3 million. I did not check that.
At 10 million devices the first is thousands of vaults, cut off for good. A mailbox that withholds in silence looks like a peer that is off, so no failure sends a device further.

I drew 700 simulator scripts in which each server is, with a chance of 40%, silent or stale. Two devices take turns. Each ran once on TCP and once by datagram, with the same counts.

| | Before | After |
|---|---|---|
| An honest mailbox among the first six: not delivered within 2 s of the first wake | 23 of 500 | 0 |
| The first six are bad, and one of the next six honest: not delivered after two more turns an hour apart | 200 of 200 | 0 |

On the real programs, with a packet filter for black holes, two relays and 14 mailboxes (one run each, on a busy machine):

| | By datagram | On TCP alone |
|---|---|---|
| Five of the first six: from a daemon's start until it has the edit | 1.11 s | 1.04 s |
| All six: the reader's `sync`, which gets the edit and exits 0 | 8.4 s | 10.0 s |

Most of such a `sync` is the wait for the usual mailboxes, which its exit code needs.

## Options
| Question | Taken | Not taken |
|---|---|---|
| How to keep them | A visit. They are on the map only meanwhile, so no loop over the links gets longer | Standby, like ranks 4 to 6: six more leases are about 90 kB an hour, by arithmetic |
| While fewer than three of six work | Visit with each edit and each `sync`. Stay only if none works | Stay always. When 40% die that is one vault in six, and all their devices would shake hands with the survivors at once |
| When an author goes | A peer has lacked an edit for an hour, whatever it has said since | Only if the peer has been silent since, as first designed. Mailboxes that hide in one direction would then hold an edit for ever |
| Deposits over 32 KiB | To all twelve, once the peer has spoken and still lacks them. A device in a drawer never does that | To all twelve after the hour: each import would be uploaded nine more times for the drawer |
| A reader's slot | Written only to answer, and once a day | With each read: six fsyncs an hour for every device that is online |
| The pace | 55 minutes | Six hours for a peer that has been silent for a week, which was built and [broke the two hours](bugs/a-silent-week-slows-the-outer-mailboxes.md). Doubling from the first hour: an edit after a quiet weekend would miss the two turns. A full hour: an hourly `sync` would skip every other visit |
| The age of a peer's word | Its own date, but not after its arrival, nor before the statement that it echoes | Its arrival: a liar could deal out old statements, one an hour |

Otherwise only the first column was built.

## What it costs
An idle device's kB an hour in the simulator, with five relays, over six hours with one beacon. One seed.

| | By datagram: 6 mailboxes | 14 | On TCP: 6 | 14 |
|---|---|---|---|---|
| Five devices online | 135 | 141 | 5 | 16 |
| A peer is away, and lacks an edit | 184 | 191 | 108 | 119 |
| Two online, and one in a drawer for eight days | 193 | 203 | 109 | 125 |

So the visits cost 6 to 10 kB by datagram and 11 to 16 on TCP, and **the budget of 180 is missed while a peer is away, with or without them.** The real programs' 177 was taken over 209 s, with no beacon.
The rest is nine leases and the calls on two relays, each every 26 s, and the fifth promise needs those. Devices that are all online visit too: they speak only every six hours, and cannot know that their paths still work.

## What I got wrong
- **I took the first six to be done.** The further three were opened only once the usual ones had been waited for, so one black hole cost a wake over 2 s.
- **Full mailboxes passed their case by luck.** A password fits the 32 KiB that go to standby. Nothing stood in, so a file never arrived. See [the bug](bugs/H2-full-mailboxes-get-no-stand-in.md).
  Nor does a reader see that a mailbox is full. It sees a statement without its edits, so that is now a reason to visit.
- **An edit arrived and was never acknowledged.** Its reader had lost its live path to the author and lacked nothing, so it never found the author to be away. That was [a known bug](bugs/remainders-from-long-sweeps.md), thought rare; the new scenarios hit it in about a third of their seeds.
- **Hourly reads were too few for `sync`.** It [exited 0 without an edit](bugs/sync-passes-over-an-edit-in-the-outer-mailboxes.md) that lay there, so each `sync` now reads them. And [an old slot there](bugs/an-old-slot-in-an-outer-mailbox-speaks-for-a-peer.md) passed for a peer's word.
- **A total outage looked like six dead mailboxes.** Each edit then began a visit, whose dials were still under way when the network came back, and a peer that returned with old lacks asked for all twelve.
  A run of `offline-week` at full size had 871 violations with that, against 27 to 399 before; other changes were in it too. A device that reaches nothing now tries them after two minutes ([since shortened](bugs/six-dead-mailboxes-cut-a-vault-off-for-minutes.md)) and then hourly,
  and outside a `sync` none visits in a crowd or just after an outage. `outage-brings-no-outer-visits` holds that. A later run with this, and much else, had no violation.

## One mailbox in each turn
At first an author waited an hour before it wrote there, and a reader read all six once an hour. Now the author waits five minutes, and the reader reads one mailbox every nine. For a peer that has been silent for a week, both still take the hour.

Minutes until an edit arrives, in the simulator, with no relay and both devices online. Each row is 40 seeds, with the edit at differing times.

| Of the first twelve mailboxes, these withhold | Before: median; worst | After |
|---|---|---|
| The first six | 68; 106 | 8; 15 |
| Those, the eighth and the ninth | 68; 106 | 11; 26 |
| All but the tenth | 68; 108 | 25; 60 |

An idle hour costs 1 or 2 kB more than it did. It has five more writes to the device's disk, and about 15 more wakes of its radio, by arithmetic. An author that edits all day beside a sleeping peer writes the six every nine minutes, where it did so hourly.

- **Reading all six more often** was not built. Each such visit is 7 to 10 kB, and a device whose peer is away has no budget left.
- **My first turns ran from each device's own last read.** That was worse against mailboxes that serve stale views. Hourly visits had, by accident, brought two devices to one mailbox at one moment, where their receipts convicted the liars: 34 of 40 vaults were cured before the edit, and 10 with those turns.
  Turns now go by the time of day, with a phase for each vault, and all 40 are.

## Limits
- The simulator has no dials that hang. Its black holes take a connection and never answer. [The survey of bad days](bad-days.md) has such dials.
- A device of an earlier release reads none of them.
