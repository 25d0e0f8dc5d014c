# The server list, version 3

**Decision.** A vault ranks servers by its keyed draw divided by their weight, and puts off any that would break a cap. Beside its six mailboxes it has three **anchors**, which alone decide what `sync` may claim.
An offline key signs a **charter**, which names the keeper's key and the operators that are vouched for. Whoever holds the latest edition can make the difference from any earlier one.

**This is a design, and none of it is in the product yet.** The figures come from `lab/ranks`, a seeded model with no network and no devices, unless they are marked as arithmetic.

## The problem

An earlier study by a model ran 300 relays and 40 mailboxes, and could not keep the pool. A small volunteer got six times a company machine's load. A key has one address, so a hotel, a browser or a NAS behind a NAT has no way in.
Names are believed, and the signing key must be at hand for each change. The reader refuses unknown keys, so each cure would be a break of its own. The new version was asked for all of this:

- Ranks use integers only. Each server's load is within 25% of its weight's share, and a change moves at most twice the vaults that it must.
- Vaults spread over operators and networks. **Strangers**, servers that nobody has vouched for, hold at most two of six mailboxes and never both relays.
- Each vault has two anchors. An author's and a reader's mailboxes [overlap](what-sync-claims.md) across any two editions, and one dead mailbox fails nobody.
- A device that was off for 7, 30 or 90 days finds the others, with a tenth of the servers leaving daily and the keeper down.

They cannot all hold. [Where they conflict](#where-the-requirements-conflict) says what gave way.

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

- A statement goes to 8.2 mailboxes and not six. The [last three that were added](six-mailboxes.md) cost 6 kB a deposit. In return no earlier edition stays in use.
- By arithmetic, each of six anchors has a slot for half of all vaults, against 15% for an average mailbox. A pool of 40 should have nine or twelve.
- By arithmetic, if 40% of all servers are dead, anchors included, 35% of readers exit 7, against 18% today. Two anchors would fail 64% on one side. Edits move all the same.

### "Any two editions" needs a rule for changing anchors

Anchors die too. Each change of them begins an **era**, and three rules keep the overlap. The model replaces one vault's anchors for two million days. Devices use stale editions, and replaced anchors stay up and never hear of it.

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

## What I got wrong

- **I expected to need a logarithm,** and a keeper that fits the weights. Fitting gains little, and moves 2.13 times the vaults in a day.
- **A cap on a network's weight is not enough.** A weight cannot fall below 1, so 200 servers in one network were among the usual three of 27% of vaults. With eight to a network that is 4.3%. With no keeper's cap it is all vaults, though only one seat.
- **Caps by network only set a price.** With 200 networks an attacker holds two of the usual three in 82% of vaults. Only vouching keeps the third, and the anchors.
- **Weight by age helps only if age predicts something.** If every server is as likely to leave, 10% of seats are lost daily with it or without. If most newcomers stay a day and a few stay for months, it cuts 9.9% to 2.3%.
  It is kept, though where all leave alike it makes a day's difference 12 kB and not 5.
- **I expected a binary list to be smaller.** Packed, it is not.
- **I expected today's product to miss an edit** when two devices each skip many editions. In 15 scripted runs of real devices, five of them with no change of servers, it did not. Old mailboxes stayed up in all of them.

## The format

It stays JSON, so that a person can write one. This entry is a stranger's; a vouched one has `operator` and `vouch` in place of `network`.

```json
{
  "version": 3,
  "serial": 1799000000000,
  "charter": {
    "number": 4, "publisher": "KEY", "keeper": "KEY",
    "urls": ["https://pool.example.org/servers.json"],
    "operators": {"acme": {"key": "KEY", "seats": 2}},
    "signature": "SIGNATURE"
  },
  "era": 2,
  "servers": [
    {"key": "KEY", "addrs": ["203.0.113.7:443", "[2001:db8::7]:443", "wss://a.example.org/"],
     "relay": 64, "mailbox": 16, "can": ["datagrams", "editions", "gateway"],
     "network": "203.0", "changed": 1798990000000}
  ],
  "signature": "SIGNATURE"
}
```

| In the list | Value |
|---|---|
| `version`, `serial`, `refresh` | 3; the others as before |
| `require` | up to 16 names of features. A reader that lacks one refuses the edition, keeps its own, and says to upgrade. A server hands it on all the same |
| `charter`, `signature` | both or neither. The signature is the keeper's |
| `era` | absent if there are no anchors. It rises with each change of them |
| `unsettled` | the groups of anchors that do not count yet: one, or all three when the first are named |
| `servers` | up to 2,000, each key once. In a signed list they are in order of key, and no two share their first four bytes |

| In the charter | Value |
|---|---|
| `number` | from 1, rising with each charter of one publisher |
| `publisher`, `succession`, `signature` | the offline key, its earlier keys as in version 2, and its signature |
| `keeper` | the key that signs editions. `list sign` puts the publisher's own here |
| `urls` | up to four. `http://` will do if no server has a token, but only an address with `#KEY` may start from one |
| `operators` | up to 256 names, each with a `key`, and `seats` of 1 (the default) or 2 |
| `private` | `true` lets devices dial private and loopback addresses of an edition that a separate keeper signed |

| In a server | Value |
|---|---|
| `key`, `token` | as before. One entry has both roles |
| `addrs` | one to eight, best first: `host:port` for TLS and datagrams, `udp://host:port` if those go elsewhere, `wss://` or `ws://`. A local address is one more. An unknown scheme is skipped |
| `relay`, `mailbox` | its weight in that role, up to 65,535. If absent it lacks the role, and at 0 it is listed and not ranked |
| `can` | up to 16 words: `datagrams`, `gateway`, `editions`. Unknown ones are ignored |
| `operator`, `vouch` | a name in the charter, and that key's signature |
| `network` | a stranger's group, as the keeper saw it |
| `anchor` | its group, 1 to 3. It has `mailbox`, and is vouched for if the charter has any operator |
| `until` | it is draining, and stops at this time, in Unix seconds |
| `changed` | the serial at which this entry last differed |

If the list is unsigned, or the keeper is the publisher, every entry without `network` is vouched for, and `operator` is believed as it is today. Otherwise only a `vouch` counts. One that does not verify refuses the edition.

### What is signed

    edition = "keystead v3 server list" ‖ 0x00 ‖ CBOR(the list without its "signature")
    charter = "keystead v3 charter"     ‖ 0x00 ‖ CBOR(the charter without its "signature")
    vouch   = "keystead v3 vouch"       ‖ 0x00 ‖ server key

`CBOR` is the deterministic encoding that the product has, applied to the JSON as parsed and before any meaning is given to it. So unknown keys are covered, and reformatting is harmless.
Values are objects, arrays, valid UTF-8 text, booleans and whole numbers below 2^53, nested eight deep at most. A repeated key, `null`, a sign, a fraction or an exponent is refused. Hex is lower case.

A reader keeps the parsed tree and writes that back. **It matches keys exactly:** `encoding/json` would take `Mailbox` for `mailbox` in a struct, and an ignored key would then affect rank.
A later key that affects rank or counts must come with a name in `require`. There is no such mark on one entry, since readers that skipped it would rank differently.
An unknown key in an unsigned list or a draft is more likely a slip, so the commands warn of it.

Editions are ordered by succession, then by charter number, then by serial. A charter thus outranks whatever a stolen keeper's key has signed. Versions 1 and 2 have charter 0.
A keeper cannot sign a succession, an address or who is vouched for, since all are in the charter. It can leave servers out, which is as much as all of a vault's servers can do. A charter has no expiry, since no clock may cut a vault off.

### The rank, exactly

Leave out servers with no weight in the role, those with `until`, and convicted ones. As today, draining or convicted mailboxes stay if there is no other.

    draw  = 2^64 - 1 - first 8 bytes of HMAC-SHA-256(Derive(place, "rank"), "keystead v1 rank" ‖ 0x00 ‖ key)
    score = draw / weight, rounded down

Give each seat in turn to the server that is least by these, in order:

1. Whether it is a stranger, and strangers have their fill of this seat's window: two of each six mailboxes, or one of each two relays.
2. How many of its group are seated, divided by its operator's `seats` and rounded down. That is 1 for relays and strangers. Its group is its operator if it is vouched for, or else its network. With neither it is alone.
3. Its score, and then its key.

- **Anchors:** in each group, the one with the lowest draw. Weight, `until` and conviction do not change that; a convicted anchor counts as dead.
- **Gateways:** the first four of the relays' rank, among those with `gateway` and an address that this device can dial. They are mostly the relays that it holds already.
- **Standing in:** while a vouched relay of its first five works, a device keeps one open. Otherwise ranks 2 and 3 could both be strangers.
- **Draining:** a device reads, and does not write, a mailbox with `until` that would otherwise be among its usual three. A holder deposits again when its six change. The date is for people and the keeper, and never affects rank.

### What `sync` counts

With settled anchors, a reader needs two of its three, and an author must leave its statement in two. The statement names the edits and the edition, so a reader that lacks them knows it. Parts go where they go today, and up to 32 KiB to the anchors.
Each mailbox tells the latest era that it has stored, with its succession and charter number. One that is ahead of the device is not counted until the device has fetched that edition.
With no anchors, or all three groups unsettled, today's counts and earlier editions apply.

A device goes to its anchors to deposit and to `sync`. It also goes at once on waking after a day, or when no usual mailbox answers, and then asks the publisher too. A short outage must not send a crowd there.
If its own are gone it tries the other anchors, and then the rest of the list.

### Differences

A device sends its succession, charter number and serial to a peer, a server with `editions`, or the keeper. If the first two match, the answer is the latest edition without its charter, and with only the entries whose `changed` is later.
`kept` has the first four bytes of each other key, in hex. The device rebuilds the edition and checks the signature. If that fails it asks for the whole, elsewhere if it can.
A chain of differences, as in Tor, would need each server to keep months of editions. It was not built.

| kB, with 60% vouched for | 340 servers | 2,000 |
|---|---|---|
| JSON; gzipped | 107; **36** | 621; **204** |
| CBOR with raw keys; gzipped | 70; 37 | 408; 208 |
| Difference: one server gone | 1.6 | 8.5 |
| After 1, 7 and 30 days of churn | 12, 28, 35 | 71, 160, 199 |

So the limit becomes 1 MiB of JSON and 512 KiB gzipped, and an act holds a followed list gzipped. By arithmetic, a million vaults that ask twice a day are 23 requests a second.

### What the keeper does

- A weight is the server's claimed size, held to what probes bear out, with 16 for the smallest machine. A mailbox starts at an eighth, which doubles after 1, 3 and 7 days. No other reweighing is published more than daily.
- A network is an IPv4 /16 or an IPv6 /32, of the address that was probed. It has at most eight strangers in each role, the oldest. Together they weigh at most a fiftieth of the vouched weight, if there is any.
- A failing server gets weight 0, and is dropped after a day. One that asks to leave gets `until`, seven days on.
- Anchors are the oldest vouched mailboxes, about a quarter of the pool. No operator is in two groups if there are three. Each group has a gateway with a `wss://` address if it can, or a browser that slept has no way back.
- It changes one group at a time, and only for an anchor that is leaving or has been dead for three days, or to grow. It settles the group seven days after the other two have shown that they hold the edition.
- It stores an edition durably before anyone sees it.

### The owner's own servers

They are an act of their own kind, whose body is an unsigned list of up to 16. So `servers set` and a NAS that starts to serve never supersede each other. If two such acts cross, the servers of both are used.
They are ranked alone, as a further place under the same secrets, and always used. Where the followed list has mailboxes, only that list counts for `sync`, so a NAS that is out of reach fails nobody.

### A pairing code

It still names up to four servers and no list, now as `[[roles, [addresses], token, key]]`. Each has the address at which the sponsor reached it. If the sponsor's edition has gateways with `wss://`, two of the four are those, with that address as a second.
By arithmetic that adds about 80 characters. The edition comes in the welcome. A newcomer with only the words and a list also tries the anchors of the pairing's place, since its edition may differ.

### Earlier lists

The parser and signed bytes of versions 1 and 2 stay, frozen. Such a list is read as one address for each server, weight 1, all vouched for, and no anchors. `retiring` is draining with no date, and capabilities are found by trying.
A key that is listed in both roles keeps its address for each. The list is written back in its own version, since its signature needs that. The same publisher may follow it with version 3, and never go back under that key.

## Steps

Each can ship alone, and brings its part of `docs/spec` and `docs/operate/server-lists.md`. Paths are under `internal/`. After the second, steps 3, 4, 5 and 7 can go side by side.

| | Step | Files | Its test |
|---|---|---|---|
| 1 | Pin what earlier releases signed | `proto/serverlist/testdata` | lists of each release, with their ranks for fixed secrets |
| 2 | Read, write and sign version 3, with its charter. Refuse `era` until step 6 | `proto/serverlist`: the old parser to `earlier.go`; new `tree.go`, `charter.go`; `rank.go` from the lab's. `sync/routes/routes.go`, `vault/servers/editions`, `vault/members/trust/servers.go`, `server/servercmd/list.go` and `publish.go`; the charter number in `proto/format/statement.go` | fuzzing; an unknown key survives, is covered and moves nobody; a keeper cannot alter the charter; the lab's tests of rank |
| 3 | Several addresses, and capabilities | `proto/wire/path.go`, where `Server` must stay comparable and a changed address must not make a new path; `host/paths`; `sync/pairing/meeting.go` | a dead first address costs one short wait |
| 4 | The owner's own servers | `proto/format`, `vault/members`, `vault/servers/places`, `sync/routes`, `servers.go` at the root | it crosses `servers set`; a thief's is voided |
| 5 | Editions from any server, as differences; a device that is cut off asks at once | `proto/serverlist/difference.go`, `proto/wire`, `server`, `host/publisher`, `device/follower`, `Due` in `vault/servers/editions` | a false difference changes nothing; the keeper is down |
| 6 | Anchors, eras and draining | `proto/serverlist/rank.go`, `sync/routes`, `sync/tally`, `sync/reach`, the mailbox's greeting | the property of `sync` across random editions and eras; 7, 30 and 90 days off, in the simulator |
| 7 | Gateways | the relay, `host/paths`, `sync/routes` | lying gateways |
| 8 | The keeper. It names anchors only once step 6 is in | a new `server/pool`, `server/servercmd` | 340 processes, with 80% vouched for and the anchors spared |

Put steps 2 and 6 in one release, or that release's devices will refuse every edition that has anchors.

## Not known

- No real device has run any of this. The anchors' cost in bytes, and their load in a storm, need measuring at step 6.
- Load is counted in seats, as if all vaults were alike. Ranking was not timed in a browser, nor was checking 1,200 vouches.
- The model of eras leaves out the naming of the first anchors, and a dead anchor in a second group, which keeps the first from settling.
  The keeper should stop waiting for one that has been silent for seven days. A miss then needs two of a vault's anchors to be cut off from every later edition, and yet reached by a device.
- A vouched operator that turns hostile keeps its seats until a person signs a charter, unless the keeper has a proof against it.
