package datagram

import (
	"bytes"
	"crypto/cipher"
	"io"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// maxAwaited bounds the tries whose replies still count, and so the work that a forged datagram causes.
const maxAwaited = 16

// Exchange is a device's end of one request. A ticket has one at a time.
type Exchange struct {
	Urgent bool // its next tries are of TypeUrgent

	ticket   *Ticket
	frame    []byte
	tries    []*try // the latest last
	latest   *splice
	answered bool
}

type try struct {
	id     TryID
	number int
	stamp  uint64
	secret Key
	key    cipher.AEAD
	splice *splice
	sent   pieces // what its reply says that it brings
	got    pieces // the datagrams of that reply; a refusal of any kind counts as all

	refused bool // unsealed, so its true reply still counts
}

// splice gathers the pieces of one answer, from any tries that got that same answer.
type splice struct {
	name name
	data [MaxAnswerPieces][]byte
	have pieces

	// From one first datagram.
	size    int
	version Version
	signing *wire.Receipt
}

// Progress is what one datagram has brought.
type Progress struct {
	Try int // which try it answers, counted from 0

	// Lease, if not nil, replaces the path's last one. None is given twice, nor an older after a newer.
	Lease    *Lease
	Unproved bool   // with Lease: little news comes until it has sent an ask
	Quota    uint32 // with Lease: as in Welcome
	Alone    bool   // likewise
	NearCap  bool   // likewise
	// Version is, with Answer, the one that the answer covers. With only a Lease it is where that lease starts.
	Version Version
	// Answer is given once. The caller verifies its receipt.
	Answer wire.Message

	Coming  bool          // more of this try's reply is on its way
	Short   bool          // all of this try's reply is here, and is not the whole answer: try again at once
	Large   bool          // the answer is too large for datagrams
	Stale   bool          // the latest try's stamp was too low. The next will be higher
	Busy    time.Duration // try again after this long
	Refused bool          // datagrams will not do: dial. Anyone on the path can forge this
	Crowded bool          // with Refused: a dial that can wait would be turned away
}

// NewExchange returns false if m cannot go by datagram. The exchange updates the ticket.
func NewExchange(t *Ticket, m wire.Message) (*Exchange, bool) {
	if !mayRequest(m) {
		return nil, false
	}
	x := &Exchange{ticket: t, frame: wire.Append(nil, m)}
	if len(x.frame) > MaxRequest {
		return nil, false
	}
	return x, true
}

// Try returns the datagrams of a new try, in the order in which to send them. It asks only for the pieces
// that are missing. A server sends an unproved address three times what it got, so padTo fills
// the try up to that many full datagrams. A padded Ping draws a full datagram in return.
func (x *Exchange) Try(random io.Reader, now time.Time, padTo int) (datagrams [][]byte) {
	ticket := x.ticket
	ticket.Stamp = min(max(ticket.Stamp+1, uint64(min(max(now.UnixMilli(), 0), MaxStamp/2))), MaxStamp)
	t := &try{stamp: ticket.Stamp, secret: ticket.Secret, key: ticket.Secret.forReplies()}
	if Fill(random, t.id[:]); x.tries != nil {
		t.number = x.tries[len(x.tries)-1].number + 1
	}
	x.tries = append(x.tries[max(len(x.tries)+1-maxAwaited, 0):], t)

	data := make([]byte, 2, haveSize+len(x.frame))
	if s := x.latest; s != nil && s.have != 0 {
		data = append(be.AppendUint16(data[:0], uint16(s.have)), s.name[:]...)
	}
	data = append(data, x.frame...)
	count := (len(data) + requestCut - 1) / requestCut
	data = append(data, make([]byte, max(min(padTo, MaxRequestPieces)*requestCut-len(data), 0))...)
	key, shown := t.secret.forRequests(), append([]byte{byte(TypeRequest)}, ticket.Sealed[:]...)
	if x.Urgent {
		shown[0] = byte(TypeUrgent)
	}
	for piece := range slices.Chunk(data, requestCut) {
		b := append(make([]byte, 0, MaxSize-requestCut+len(piece)), shown...)
		b = append(append(b, t.id[:]...), byte(len(datagrams)))
		text := append(append(appendStamp(b[requestHead:], t.stamp), byte(count)), piece...)
		datagrams = append(datagrams, key.Seal(b, b[len(shown):], text, shown))
	}
	slices.Reverse(datagrams) // Padding counts only if it arrives first.
	return datagrams
}

// Take returns false for a datagram that is not a new part of a reply to this exchange. It does not keep b.
// Call it after the answer too: a later try has replaced the lease, and its reply has the new one.
func (x *Exchange) Take(b []byte) (p Progress, ok bool) {
	for _, t := range slices.Backward(x.tries) {
		p.Try = t.number
		switch {
		case (TypeOf(b) == TypeRefused || TypeOf(b) == TypeCrowded) && bytes.Equal(b[1:], t.id[:]) && t.got == 0 && !t.refused:
			t.refused, p.Refused, p.Crowded = true, true, TypeOf(b) == TypeCrowded
			return p, true
		case TypeOf(b) == TypeReply && len(b) > replyOverhead:
			if text, err := t.key.Open(nil, b[1:1+nonceSize], b[1+nonceSize:], t.id[:]); err == nil {
				ok = x.take(t, &reader{rest: text}, &p)
				return p, ok
			}
		}
	}
	return Progress{}, false
}

func (x *Exchange) take(t *try, in *reader, p *Progress) bool {
	switch kind := in.byte(); {
	case kind == kindLater:
		name, i := name(in.take(len(name{}))), int(in.byte())
		if in.short || i == 0 || i >= MaxAnswerPieces || t.got.has(i) || !x.assign(t, name) {
			return false
		}
		t.got |= 1 << i
		t.splice.add(i, in.rest)
	case t.got.has(0):
		return false
	case kind == kindFirst:
		if !x.takeFirst(t, in, p) {
			return false
		}
	case kind == kindStale:
		// An earlier try is stale whenever a later one has overtaken it.
		floor := in.stamp()
		if !in.done() || t.stamp != x.ticket.Stamp {
			return false
		}
		t.got, p.Refused = ^pieces(0), floor > MaxStamp/4*3
		if p.Stale = !p.Refused; p.Stale {
			x.ticket.Stamp = max(x.ticket.Stamp, floor)
		}
		return true
	case kind == kindBusy:
		t.got, p.Busy = ^pieces(0), time.Duration(max(in.uint16(), 1))*time.Millisecond
		return in.done()
	default:
		return false
	}
	if !x.answered {
		x.judge(t, p)
	}
	return true
}

func (x *Exchange) takeFirst(t *try, in *reader, p *Progress) bool {
	flags, sealed, leaseKey := in.byte(), in.take(TicketSize), Key(in.take(len(Key{})))
	version, quota, name := in.version(), in.uint32(), name(in.take(len(name{})))
	size, sent := int(in.uint16()), pieces(in.uint16())
	var signing *wire.Receipt
	if flags&flagSigned != 0 {
		signing = in.signing()
	}
	if in.short || size > MaxAnswer || sent > firstPieces(countPieces(size)) || !x.assign(t, name) {
		return false
	}
	s := t.splice
	t.got, t.sent, s.size, s.version, s.signing = t.got|1, sent, size, version, signing
	if sent.has(0) && size > 0 {
		s.add(0, in.rest[:min(len(in.rest), size, firstCut)])
	}
	if x.ticket.Secret == t.secret {
		x.ticket.Sealed, x.ticket.Secret = [TicketSize]byte(sealed), t.secret.successor()
	}
	if t.stamp > x.ticket.leased {
		x.ticket.leased = t.stamp
		p.Lease, p.Version, p.Quota, p.Unproved = &Lease{key: leaseKey}, version, quota, flags&flagUnproved != 0
		p.Alone, p.NearCap = flags&flagAlone != 0, flags&flagNearCap != 0
	}
	return true
}

// assign gives t the splice for an answer, and reports false if t has brought another answer before.
func (x *Exchange) assign(t *try, n name) bool {
	for _, other := range x.tries {
		if t.splice == nil && other.splice != nil && other.splice.name == n {
			t.splice = other.splice
		}
	}
	if t.splice == nil {
		t.splice = &splice{name: n}
	}
	x.latest = t.splice
	return t.splice.name == n
}

func (s *splice) add(i int, data []byte) { s.data[i], s.have = data, s.have|1<<i }

// judge says how the answer stands, now that more of t's reply has come.
func (x *Exchange) judge(t *try, p *Progress) {
	s := t.splice
	count := countPieces(s.size)
	switch all := firstPieces(count); {
	case s.size == 0 && t.got.has(0):
		p.Large = true
	case s.have&all != all:
		p.Coming = (t.sent|1)&^t.got != 0
		p.Short = !p.Coming
	default:
		body := slices.Concat(s.data[:count]...)
		m, err := wire.DecodeUnsigned(body)
		shown, needsSigning := m.(*wire.CheckedIn)
		if nameOf(body) != s.name || err != nil || needsSigning != (s.signing != nil) {
			s.have = 0 // as if it had been lost, which blames nobody
			return
		}
		if needsSigning {
			r := &shown.Receipt
			r.Time, r.Sig, r.Index, r.Path = s.signing.Time, s.signing.Sig, s.signing.Index, s.signing.Path
		}
		x.answered, p.Answer, p.Version = true, m, s.version
	}
}
