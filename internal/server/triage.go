package server

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// One in admitEvery of the check-ins that could be put off is served all the same, so that no flood of reads shuts them out.
	admitEvery = 8
	// Those that are put off come back after leastDeferral, and up to deferralSpread more. A device waits no longer.
	leastDeferral, deferralSpread = 3 * time.Second, time.Second
	// A peak lasts for longestPeak at most, and ends after peakGap of calm.
	longestPeak, peakGap = 20 * time.Second, 5 * time.Second
	// Others take the port's reader to be behind for behindFor after it last was.
	behindFor = 50 * time.Millisecond
	// unknownSpan is about how many datagrams show whether the server lacks its keys.
	unknownSpan = 1024
)

// triage puts off check-ins that bring no edit, while the port's reader is behind. Each costs as much as ten reads, with its notices.
// Otherwise the system would drop reads and asks as readily, and their senders would all dial. See journal/light-devices.md.
type triage struct {
	// others is how many further datagrams have lately come. Where few have, putting a check-in off would make room for nothing.
	others   int
	deferred int
	calls    int // that could have been dropped
	// The reader has been behind, with short gaps at most, from peakFrom to peakTo.
	peakFrom, peakTo time.Duration

	// unknown is the share of late datagrams whose ticket or lease was unknown, in parts of unknownSpan². lacksKeys says that it is over a quarter.
	unknown   int
	lacksKeys atomic.Bool
}

// noteDatagram counts every one that is read.
func (t *triage) noteDatagram(unknown bool) {
	t.others = min(t.others+1, 4*admitEvery)
	if t.unknown -= t.unknown / unknownSpan; unknown {
		t.unknown += unknownSpan
	}
	if mostly := t.unknown > unknownSpan*unknownSpan/4; mostly != t.lacksKeys.Load() {
		t.lacksKeys.Store(mostly)
	}
}

// atPeak reports whether the reader is behind, and has not been so for long. Later, the check-ins that were put off would themselves
// keep it behind, by coming again and again. See journal/idle-devices-in-a-crowd.md.
func (t *triage) atPeak(behind bool, now time.Duration) bool {
	if !behind {
		return false
	}
	if t.peakTo == 0 || now-t.peakTo > peakGap {
		t.peakFrom = now
	}
	t.peakTo = now
	return now-t.peakFrom < longestPeak
}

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

// needsTheCore reports whether handshakes are to leave it to the reader. One that is behind with refusals is helped by nothing but handshakes.
func (d *datagrams) needsTheCore() bool { return d.behind() && !d.triage.lacksKeys.Load() }

func (d *datagrams) behindWithin(ago time.Duration) bool {
	return d != nil && max(d.server.now()-ago, 0) < time.Duration(d.behindUntil.Load())
}
