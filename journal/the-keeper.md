# The pool's keeper

**Decision.** One process admits servers that sign a registration, probes them as two devices would, and signs the list under a charter. Its decisions are in `server/pool`, which has no I/O and no clock.
When it cannot tell a server's fault from its own, it changes nothing. [The manual](../docs/operate/pools.md) has the rules. A [device that keeps a backlog](one-keeper.md) is another thing with the same name.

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
| Private addresses? | The gateway's rule. The keeper resolves a name, checks every answer, and dials those numbers, with no proxy | Checking and then dialling the name lets a second answer differ |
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

## What was measured

One run, on loopback: 300 relays and 40 mailboxes as processes, a keeper on one thread with `--probe-every 3s`, and two devices by the command line. The machine was overloaded, at a load of 125 to 165 on 32 cores, so the waits are loose.

| Step | Result |
|---|---|
| All are started with `--join` | listed 6.0 s after the last was up. Some were first turned away as too many at once |
| 34 are killed and 34 stopped | those 68 retired after 32 s, which is three timeouts, and no other |
| The keeper is killed and started | the same address and edition |
| The 34 go on | restored after 15 s |
| An edit at the start, after the retirements, with the keeper dead, and at the end | each reached the other device, in 2.2 to 6.4 s for four commands |

| The keeper's processor time, three samples | Measured | By arithmetic |
|---|---|---|
| A probe, with its share of storing | 1.6 to 2.0 ms | 2,000 servers each minute take 7% of a core |
| A request on a new connection, unchanged | 92 to 105 µs | |
| The same, for the whole list of 60 kB, gzipped | 105 to 150 µs | a million vaults each hour take 4% of a core |

It held 39 MB. Nothing was tuned, since nobody waits for it. Bandwidth would bind first: at 31 kB for a list of 340 with vouches, a million vaults that each fetch the whole hourly take 69 Mbit/s. Differences from servers are there to spare that.

## Not built, and not known

- Weights are claims, held down by age, vouching and network. Nothing measures capacity, or shows a server's real share.
- No run has had 2,000 servers, public addresses, `wss://`, days of churn with real devices, or a measure of load against weight. Age, draining and anchors are tested on the decisions alone.
- Strangers who join in numbers and then go silent delay every retirement by 30 rounds. A few sources can fill the 64 places for registrations, or the 4,096 connections.
- A server can pass probes and fail devices, since the keeper's address gives it away. A convicted one can come back with a new key, on probation.
- The keeper checks names when it probes. A device resolves them again, so a volunteer can still point it at a private address.
