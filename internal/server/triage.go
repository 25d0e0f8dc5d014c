package server

import (
	"math/rand/v2"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// One in admitEvery of the check-ins that could be put off is served all the same, so that no flood of reads shuts them out.
	admitEvery = 8
	// Those that are put off come back after leastDeferral, and up to deferralSpread more. A device waits no longer.
	leastDeferral, deferralSpread = 3 * time.Second, time.Second
	// Others take the port's reader to be behind for behindFor after it last was.
	behindFor = 50 * time.Millisecond
)

// triage puts off check-ins that bring no edit, while the port's reader is behind. Each costs as much as ten reads, with its notices.
// Otherwise the system would drop reads and asks as readily, and their senders would all dial. See journal/light-devices.md.
type triage struct {
	// others is how many further datagrams have lately come. Where few have, putting a check-in off would make room for nothing.
	others   int
	deferred int
	calls    int // that could have been dropped
}

// noteDatagram counts every one that is read.
func (t *triage) noteDatagram() { t.others = min(t.others+1, 4*admitEvery) }

// wait returns how long a request's sender is to wait, or 0.
func (t *triage) wait(request wire.Message, behind bool) time.Duration {
	if !isBare(request) {
		return 0
	}
	const ownDatagrams = 2 // of such a check-in, with its receipts
	if t.others = max(t.others-ownDatagrams, 0); !behind || t.others == 0 {
		return 0
	}
	if t.deferred++; t.deferred%admitEvery == 0 {
		return 0
	}
	return leastDeferral + rand.N(deferralSpread)
}

// drops reports whether a Packet goes no further, on a mailbox that is behind. A token for all is a call: its sender repeats it, and
// what it could bring comes by deposit too. Calls are a quarter of all that a mailbox sends. See journal/what-a-mailbox-sheds.md.
func (t *triage) drops(p *wire.Packet) bool {
	if p.Peer != 0 || len(p.Data) > datagram.MaxToken {
		return false
	}
	t.calls++
	return t.calls%admitEvery != 0
}

// behind reports whether a mailbox has lately had more datagrams than it could read. Any goroutine may ask.
func (d *datagrams) behind() bool { return d.behindWithin(0) }

func (d *datagrams) behindWithin(ago time.Duration) bool {
	return d != nil && max(d.server.now()-ago, 0) < time.Duration(d.behindUntil.Load())
}
