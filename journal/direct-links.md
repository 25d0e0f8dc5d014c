# One way to make a direct link

**Decision.** Every way of finding a peer ends in one exchange: a small sealed knock, after which the lower node ID dials QUIC. A link
is made only for a reason, such as a silent peer or an attachment, and is not kept alive. [docs/use/networks.md](../docs/use/networks.md) has
the rules.

## Problem
Devices find each other by mDNS, by a configured address, or through a relay. Each pair should get one link, strangers
should learn nothing, and a QUIC handshake is dear: 5 kB of UDP payload (`TestOneLinkThenSilence`), against budgets of
16 kB for a wake and 20 kB for an idle hour. Options given without figures were rejected on paper.

## Knock first
Dialling QUIC at every candidate from both ends is the obvious way. It sends padded 1,200-byte packets, with
retransmissions, to addresses that are mostly dead, and then both ends must agree on which duplicate to close. It also
fails for an open device dialling a symmetric NAT, whose port is unknown until a packet comes from it.

A 48-byte sealed knock opens the NAT, reveals that port, proves the path in both directions and names the other end. Only
the lower node ID then dials, once. All three sources of addresses feed this same exchange, and the listener refuses a
handshake from an address that has not knocked.

The certificate is a throwaway. Each end proves the meeting secret with an HMAC over the TLS exporter, so a machine in
the middle that passes knocks along cannot pass the proof along (`TestProofIsBoundToTheSession`).

## A link only for a reason
Until `28d841a` every pair that could link did so, and that tripled the bytes of a wake. Both designs ran in turn, three
times, on two cores of a busy machine: `keystead-lab bench ... --direct` in a namespace. Wakes are in kB of IP traffic,
of all devices and servers.

| | Always link (`28d841a`) | For a reason (`ac333f6`) | Direct links off |
|---|---|---|---|
| `wake`: first | 50.0-55.6 | 19.6-25.3 | 16.1-20.6 |
| later | 40.1-52.3 | 13.4-17.1 | 13.8-16.4 |
| `wake --settle 6s --for 8s`: first | 47.4-53.3 | 18.8-25.7 | 15.1-18.5 |
| later | 43.1-47.8 | 14.8-15.8 | 14.7-16.9 |
| `wake --asleep 1`: later | 42.8-46.1 | 20.9-22.8 | 20.2-22.1 |
| `wake --alone`: later | 15.8-15.9 | 14.8-15.0 | 13.6-13.8 |
| `wake --for 30s`: later | 49.0-51.2 | 21.0-21.5 | 16.2-16.9 |
| `idle --for 10m --count 3`, one run, kB in 30 minutes | 8.16 | 8.23 | |
| `edit --count 500`, p50 in ms | 4.1, 4.1, 4.8 | 4.9, 4.0, 4.5 | |
| p99 | 9.9, 7.6, 11.5 | 9.7, 9.1, 11.5 | |
| `attachment --size 50000000 --count 3`, on all, s | 3.2, 4.4, 4.1 | 3.1, 3.1, 3.4 | |
| `join --count 3`, ms | 115, 83, 104 | 83, 73, 93 | |

A wake's own UDP is now one announcement of 234 bytes. The first wake is still dearer than with links off. In one trace the
other four devices' cards fell in a window, but they are over before the first wake with `--settle 6s`, and we did not
find what is left. With `--for 30s` the first wake, which has all five cards, took 45-57 kB against 50-61.

It is a trade. An edit between two devices on one network now takes the relay's round trip; loopback hides that, and
we had no way to add delay. When every server withholds it, it arrives in 2.3 s where a standing link took 10 ms. A link
across NATs is up 100-160 ms after an attachment is saved, by a test that looks every 50 ms.

| Option | Why not |
|---|---|
| Link after a device has stayed a while | It moves the cost and saves none for a device that stays. |
| One switch: link with all if any peer is silent | Some peer is nearly always asleep. Hence tags, and a list of the spared. |
| List the sought, not the spared | Two devices that do not know each other would not link, nor would one that sends no list. |
| Announce a digest of the head, and link if it differs | Every edit needs an announcement, and equal heads may still owe an acknowledgement. |
| Greetings in sealed datagrams, with no QUIC | About 1.1 kB a peer, which is more than the budget has left. |
| Announce at once on waking | Peers that have been seeking the sleeper would link before the relay had settled it. |
| An offer as soon as a peer is silent | Built: with one peer asleep, later wakes took 25.6 and 32.7 kB against 20.9 and 24.5 with links off. The card does its job. |
| No cards | Devices on two networks could not meet once the relays fail, which a standing link allowed. A card costs about 4.5 kB where links cost 33. |

Our first version held back offers for two seconds after a relay connected, as the old one had. An attachment was then
over before its offer left, and five NAT tests failed.

## Names without clocks
The usual rotating name is a keyed hash of the time. Devices here must meet with clocks set to 2001 and 2040, so a name
is the node ID sealed under a random nonce. The price is that a recorded name can be replayed to test for a vault's
presence. Closing that needs a challenge from the hearer, which would make every device answer every stranger.

Devices announce and never query. A device that hears a newcomer and cannot link within 100 ms announces in turn, so
that both knock: that is what gets through two host firewalls. On a cable between namespaces a link took 7 ms from
process start, and 108 ms with both firewalls.

## No keepalive
NATs forget idle UDP in as little as 30 s. A keepalive every 25 s is about 16 kB an hour for each link, and a device has
four. Punching again whenever a beacon finds the link dead costs 6 kB each time. So an idle link is left to die, and is
made again at the next reason.
With no relay up the link is the only path, and it is tested every 20 s.

A link is judged by QUIC's count of received packets, since acknowledgements come however busy the application is. The
probe is a datagram, because a stream write can be stuck behind flow control while the link is healthy.

## Not STUN
A STUN answer is larger than its request. The relay's responder takes 32 bytes and returns 32, and no third party's
server is ever asked.

## What the NAT tests assume
The test routers drop unsolicited packets addressed to themselves, as home routers do. A Linux NAT that accepts them
records the early knock as a connection and can then pick another port for the outgoing one, behaving as if symmetric.

## When a link is made

Making a link costs about 8 kB, so a device **seeks**, or tries to link with, only the peers for which it has a reason. A wake with nothing new makes none.

| Reason | Sought |
|---|---|
| A peer has not answered since the device woke, or their histories differ, or copies of it are running | that peer, after 2.25 s (up to 4 s in a large vault) |
| A peer has two or more chunks that the device lacks, as of an attachment over 256 KiB | that peer, at once |
| No relay is connected | all, after the same wait; at once if none is listed or all have failed |
| The device is joining, or runs `keystead doctor` | all, at once |
| `keystead sync` has done its round and a peer is still silent or differs | that peer, on the local network; the command waits 200 ms for it |
| An address is given with `--peer` | that address, always |

If two devices differ, one of them holds something that the other has not signed for, and no server can forge that
signature. So one end always has a reason, and one is enough. A device answers another's attempt to link unless the two
**spare** each other: each knows the other and does not seek it. A link stays until it fails, and is then made again only for a reason.

A device seeks a peer in three ways: three **announcements** by mDNS on the local network; **knocks**, which are small encrypted UDP packets, at the peer's last
addresses; and an **offer** of its own addresses through the relays. The first two
repeat every 20 s while no relay is up, and for 10 minutes after a change that the peer lacks; otherwise every 30 minutes.
A device that seeks nobody announces itself once, 2.25 s after it starts or moves.

Twenty seconds after it connects or moves, a device sends its addresses through the relays, as a **card**, and its peers reply. That makes no
link, but leaves each with the other's addresses for when the servers fail. The card is also the first offer to a peer
that is silent, since most of those are asleep.

An idle punched link is not kept alive. Once a NAT has forgotten it, it is made again at the next reason. An onlooker on the local network also sees how many meeting secrets a device holds.

## The networks that are tested

Each cell is a test that pairs two devices through the networks named, edits on both, and requires one head within 30 s. It names the
route once an attachment has given a reason for a link.

| | Open | Port-restricted NAT | Symmetric NAT | UDP blocked, TCP 443 only | HTTP proxy only |
|---|---|---|---|---|---|
| **Open** | direct | direct | direct | relay | relay |
| **Port-restricted NAT** | | direct | relay | relay | relay |
| **Symmetric NAT** | | | relay | relay | relay |
| **UDP blocked, TCP 443 only** | | | | relay | relay |
| **HTTP proxy only** | | | | | relay |

A direct cell must also keep syncing after every server has been killed. These cases are tested too:

| Network | Route |
|---|---|
| IPv6 only, both ends behind stateful firewalls | direct |
| One NAT, multicast unavailable | direct, by private address |
| A NAS at a fixed address, with no server list | direct, pairing included |
| A bare cable with no default route and no server list: IPv4, or IPv6 link-local alone | direct, pairing included |
| The same, with a firewall on each device that admits only mDNS | direct, pairing included |
| One local network, while every server keeps the two apart | direct; the fork is flagged and the mailbox named |
| Two networks and no link yet, then every server dies (two port-restricted NATs) or lies (the other end is open) | direct, by the addresses swapped earlier |
| Servers behind nginx at `wss://` addresses, one device behind a proxy | relay |
