# The pool's keeper

**Decision.** One process admits servers that sign a registration, probes them as two devices would, and signs the list under a charter. Its decisions are in `server/pool`, which has no I/O and no clock.
When it cannot tell a server's fault from its own, it changes nothing. [The manual](../docs/operate/pools.md) has the rules. A [device that keeps a backlog](one-keeper.md) is another thing, which the docs call its supplier.

## The problem

An earlier study by a model ran 300 relays and 40 mailboxes, and could not keep their list. Servers were admitted by hand. The probe passed a mailbox that refused every write, and one hang of ten seconds retired 31 servers for good.
[The list's third version](the-server-list.md) has the weights, caps and anchors, their numbers, and the comparison with Tor and Syncthing. This entry is about who applies them.

## The choices

Each was settled by reasoning. No alternative was built or measured, and the thresholds are not fitted to any real pool.

| Question | Chosen | Passed over, and why |
|---|---|---|
| How is the key proved? | A signature on the registration, with the pool's key and a rising time | A challenge needs a second request, and state for strangers. The price is a clock within a day. A probe alone would let anybody enrol, or drain, another's server |
| And the address? | A probe before the answer | Probing later needs a queue of unproved strangers, and the volunteer is never told of his firewall. The price: anybody can have the keeper try a public port, at a limited rate |
| A server with no `--advertise`? | It asks what the keeper sees, and signs that | If the keeper filled it in, whoever copied a registration on its way could put his own address there |
| Private addresses? | [One rule](#addresses). The keeper resolves a name, checks every answer, and dials those numbers, with no proxy | Checking and then dialling the name lets a second answer differ |
| What does a probe deposit? | A few bytes in a new box | One standing box is cheaper, but a mailbox may take writes to it while it refuses new vaults. Unlike `list probe`, a limit on the asker's address is no excuse, or any mailbox could plead it |
| A failure by UDP, or at a further address? | It is shown, and such an address is unlisted | Retiring would lose a server that devices can use, and every dual one when the keeper's IPv6 fails |
| One serial, one edition? | The members and the edition are one file, stored before it is served, in a locked folder | Two files can part in a crash. A serial is also at least the time, so a folder from a backup repeats none unless the clock went back too |
| One command, and an offline key? | The first start makes both keys and the charter, and warns until the publisher's is moved | Asking for a charter first is safer, and is three commands |
| A network's weight? | Halved until it fits | Scaling would change every stranger's entry whenever one vouched server came or went |
| An anchor that fails? | Retired like any other, but an anchor for an hour more | A mailbox can be one only once, and a list holds 256. A reboot must not spend one |
| A full list? | Admission counts entries and bytes | A stranger with long addresses could otherwise make every later edition too large to sign |

## What I got wrong

My first rule believed that most servers had failed if that lasted 30 rounds and any server answered. But whoever runs a keeper will run a server beside it, which answers when their uplink is cut.
In a test of two such days the keeper dropped the others. It now needs answers from three networks. The price is that a tiny pool that loses most of its servers keeps them listed, until others join or a person bans them.

## What strangers could do to it

Each of these was found by reading, and has a test that fails without its rule. The rules passed over were not built.

| They could | Now | Passed over, and why |
|---|---|---|
| join in numbers and fall silent, so that "most servers fail" and none is retired for 30 rounds | Silence is free, but nobody can take another's answer away. So most of the vouched servers, or most of those over a week old, clear the keeper if they answer from three networks | Judging by the vouched alone fails where they stand beside the keeper. One vote for each network is still bought with a few dozen addresses |
| fill the 64 places for registrations, or the 4,096 connections, by dawdling | When all are taken, the network with the most loses its oldest. Only a probe takes a place, and vouched servers have 64 of their own | A cap for each source is filled by some more sources, and binds a rack or a proxy while there is room |
| use up all 4,096 shared allowances from the 65,536 sites of one IPv6 /32 | A network has eight sources' worth | An allowance for each source takes memory without bound |

**Devices send their proofs.** A device posts each proof in its history whose mailbox its edition has in service. That needs nothing stored, and also catches a liar that probes had retired and then restored.
Sending only with the hourly fetch would have been less code, and an hour late. Every vault of a liar may post at once, so a refusal doubles the wait.

## Addresses

The keeper checks a name when it probes, but a device resolves it again. A volunteer could thus have had devices send a `GET` of his choice to their routers, by a `ws://` address. Now a device dials only public addresses of a list that a keeper signs, unless the charter says `private`.
The flag is in the charter because the keeper must not be able to set it. It travels in `wire.Server`, so that the dialer needs no list. Devices allow 198.18.0.0/15, or anybody whose VPN maps names there would lose every named server.
The gateway, the keeper, the pusher and the dialer share one rule, in `host/public`. The two earlier copies had already parted: only the pusher's knew NAT64.

`udp://`, for datagrams that go to another address than TLS, stays unbuilt. A handshake proves each address to which devices and gateways send datagrams. This one would need a proof of its own, or a volunteer could aim them at anybody.
It would serve only a host that can open UDP and not TCP. Readers skip unknown schemes, so it can come later with no new version.

## Days of churn

`keystead-lab pool` runs 300 relays, 40 mailboxes and the keeper as processes on loopback. Nine in ten are vouched for by twelve operators, with sizes of 1, 2 or 4. Each day a tenth are killed and replaced, anchors too, and a twentieth hang, refuse writes or lie. The keeper is dead for one day.
Every clock steps on by 24 hours at a day's end. Vaults have three real devices; in half of them no two are online together, and a quarter have no UDP. A server that has left is mended, unless it is dead or proved a liar.

| Run | Edits seen to arrive | Lost; over 30 s | 99%; slowest | A faulty server leaves: most | A mended one is back: most |
|---|---|---|---|---|---|
| 1. Five days of a minute, 200 vaults, probes every 3 s, on shared cores at a load of 95 | 6,936 | 0; **12** | 19 s; 36 s | 81 s | 81 s |
| 2. The same on four cores of its own | 5,919 | 0; 0 | 18 s; 28 s | 73 s | 86 s |
| 3. Ten days, on four cores, with the changes below | 14,649 | 0; 0 | 7.3 s; 12.5 s | 48 s | 51 s |
| 4. **The default pace**: three days of four minutes, 40 vaults, on shared cores | 1,364 | 0; 0 | 0.11 s; 0.23 s | 252 s | 241 s |
| 5. Run 2 again, with the changes below | 7,819 | 0; 0 | 6.8 s; 13.6 s | 52 s | 52 s |

An edit's time counts from its saving, or from its reader's start, and the 99% is the worse of those two kinds. A server's time leaves out the keeper's dead day. In runs 1 and 2 the lab's own loop stalled, so their servers' times are too long.
No server left without a fault, and no serial came twice. In run 3 devices proved nine mailboxes liars, and each was out of service within 6 s of the proof's being seen.

A run's vaults are too few to show a share, so 100,000 made-up ones or more rank its real editions. In the last edition of each run but the fourth a relay had 0.80 to 1.13 times its weight's share, and a mailbox 0.79 to 1.17. A trial with 20 mailboxes had one at 0.73, on a sample too small to judge it.
Editions moved 1.05 to 1.16 times the seats that had to move. In run 3 one small change showed 2.96, on 5,000 vaults. So the lab now judges such a one on all 100,000, and in run 5 the worst was about 1.75. A count is allowed four standard deviations of chance.
With many strangers [their cap wins](the-server-list.md#the-cap-on-strangers-beats-load-by-weight) over weight.

### What the late edits showed

I expected dead servers to be the cause. But all 600 devices take an edition when the clocks step, and a profile had over half of their process's time there. A phone pays that each hour. The lab's slowest waits still follow each step.

| Change | Its share of that profile | A changed edition, ms: 340; 2,000 servers | An unchanged one |
|---|---|---|---|
| Before | | 31 to 34; 203 to 238 | 8 to 9; 79 to 81 |
| A vouch that the last edition had is not verified again. It was, twice | 23% | 10 to 12; 97 to 111 | 7 to 9; 77 to 95 |
| A text that is short enough is not compressed just to learn that it fits | about 8% | 11 to 13; 65 to 95 | 7 to 10; 65 to 83 |
| An answer that gives the device's own text is not parsed | not known | 11 to 12; 81 to 89 | 4 to 5; 26 to 30 |

These are three runs each of `BenchmarkFollow`, in turn. Its lists lie outside the sizes that the second change helps, so that row shows the noise. What is left is writing, parsing and packing the whole list for a few changed lines.

A device also asked the keeper after a server had given it a difference. A busy pool has mostly changed again by then, so it got the whole list too. It now skips the keeper if that edition is under a sixth of the refresh old. A lying server gains ten minutes by that. Its saving was not measured by itself.

**Anchors that die cost `sync` its claim, and no data.** In run 3, 312 of 3,074 syncs said that they could not read two of three anchors; in run 4 none did. The edits all arrived. A dead anchor is replaced only after an hour, which is the rest of the lab's day, and a peer that is off still counts the old ones.
A tenth of the anchors dying daily is far worse than they are chosen for, and I left the rule alone.

A sync that fails for nothing would be a wrong answer, so the lab now judges each: it breaks a promise unless more of the mailboxes that it names are spoilt, at that time, than it can do without. One run of seven days, with 40 relays, 40 mailboxes and 120 vaults, on four quiet cores:

| Syncs | Failed | For nothing | Pairs of anchors that caused them | Vaults hit, of the 60 that sync so | From a vault's first failure to its last |
|---|---|---|---|---|---|
| 1,480 | 82 | 0 | 4 | 19 | 28 to 122 s; ten more spells began in the last minute, and had not ended |

In each, two of one era's three anchors were down. A peer that is off may have left an edit in just those two, so the reader cannot claim to have all. A spell ends once the keeper has replaced one and every peer has stated that edition.
Replacing an anchor at once would shorten it by up to an hour, but would spend two anchors on one power cut, and not help while a peer is off. Syncs that succeeded took 1.1 s at the median, but 15 s at 99% and 30 at most. I did not trace those.

## A full list on one core

`keystead-lab pool load` gives a keeper one thread, 2,000 real servers and the default pace. A million vaults each fetch the whole list hourly, on a new connection, and servers register again every ten minutes. One run of three minutes, on four quiet cores and loopback:

| Processor | Memory | A round of probes | A request: 99%; most | Sent |
|---|---|---|---|---|
| 14% of a core | 43 MiB | 2.5 s; none of 6,000 failed | 30 ms; 110 ms, of 50,001 | 455 Mbit/s |

So the link binds long before the core, at 205 kB a list. That is the worst case, in which no server's difference spares the keeper. Nothing was tuned. It was plain HTTP.

## Not built, and not known

- Weights are claims, held down by age, vouching and network. Nothing measures capacity, or shows a server's real share.
- No run has had public addresses, `wss://` or a network's delay. The keeper's ACME has met only Pebble, Let's Encrypt's test server. Draining is tested only by itself.
- In a pool with no vouched or week-old servers in three networks, silent strangers still delay every retirement by 30 rounds. Somebody with addresses in hundreds of networks can still crowd out strangers' registrations.
- A server can pass probes and fail devices, since the keeper's address gives it away. A convicted one can come back with a new key, on probation.
- Where a proxy, an app's dialer or a browser resolves a name, the device cannot check it.
