# One way to make a direct link

## Problem
Devices find each other by mDNS, by a configured address, or through a relay. Each pair should get one link, strangers
should learn nothing, and a QUIC handshake is dear: 5 kB of UDP payload (`TestOneLinkThenSilence`), against budgets of
16 kB for a wake and 20 kB for an idle hour. Only the chosen design was built; the others were rejected on paper.

## Knock first
Dialling QUIC at every candidate from both ends is the obvious way. It sends padded 1,200-byte packets, with
retransmissions, to addresses that are mostly dead, and then both ends must agree on which duplicate to close. It also
fails for an open device dialling a symmetric NAT, whose port is unknown until a packet comes from it.

A 48-byte sealed knock opens the NAT, reveals that port, proves the path in both directions and names the other end. Only
the lower node ID then dials, once. All three sources of addresses feed this same exchange, and the listener refuses a
handshake from an address that has not knocked.

The certificate is a throwaway. Each end proves the meeting secret with an HMAC over the TLS exporter, so a machine in
the middle that passes knocks along cannot pass the proof along (`TestProofIsBoundToTheSession`).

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
made again once the relays have been sent 8 KiB: never much more is spent on punching than on the traffic it would carry.
With no relay up the link is the only path, and it is tested every 20 s.

A link is judged by QUIC's count of received packets, since acknowledgements come however busy the application is. The
probe is a datagram, because a stream write can be stuck behind flow control while the link is healthy.

## Not STUN
A STUN answer is larger than its request. The relay's responder takes 32 bytes and returns 32, and no third party's
server is ever asked.

## What the NAT tests assume
The test routers drop unsolicited packets addressed to themselves, as home routers do. A Linux NAT that accepts them
records the early knock as a connection and can then pick another port for the outgoing one, behaving as if symmetric.
