package datagram

import (
	"bytes"
	"reflect"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

// The fuzzers seal what they make up, as a lying server or a ticket's holder can.

func FuzzReplies(f *testing.F) {
	for _, m := range []wire.Message{&wire.Pong{}, shown(900, 1), shown(MaxAnswer, 1)} {
		e := newEnds()
		reply, _ := e.try(e.begin(&wire.ReadBox{}), 0)
		texts := [][]byte{nil, {kindBusy, 0, 1}, {kindStale, 1, 2, 3, 4, 5, 6}}
		for i, b := range e.send(reply, m) {
			texts[i] = must(reply.Pass.Secret.forReplies().Open(nil, b[1:1+nonceSize], b[1+nonceSize:], reply.Try[:]))
		}
		f.Add(texts[0], texts[1], texts[2], []byte{0, 2, 4, 1, 3, 5})
	}
	f.Fuzz(func(t *testing.T, a, b, c, order []byte) {
		e := newEnds()
		x := e.begin(&wire.ReadBox{})
		first, _ := e.try(x, 0)
		second, _ := e.try(x, 0)
		answers, leases, ticket := 0, 0, e.ticket
		for _, n := range order {
			reply, text := []*Reply{first, second}[n%2], [][]byte{a, b, c}[n/2%3]
			x.Take(text)
			p, _ := x.Take(e.sealReply(reply.Pass.Secret.forReplies(), reply.Try, text))
			if p.Answer != nil {
				answers++
			}
			if p.Lease != nil {
				leases++
			}
		}
		e.ticket = ticket // The successor may be junk.
		if _, m := e.try(x, 0); answers > 1 || leases > 2 || !reflect.DeepEqual(m, &wire.ReadBox{}) {
			t.Errorf("%d answers and %d leases, and then the request is %+v", answers, leases, m)
		}
	})
}

func FuzzRequests(f *testing.F) {
	f.Add(wire.Append([]byte{0, 0, 0, 0, 0, 1, 1, 0, 0}, &wire.CheckIn{}), byte(0), uint16(2000))
	f.Add(append([]byte{0, 0, 0, 0, 0, 1, 1, 0, 0, byte(wire.TypePing)}, make([]byte, requestCut-3)...), byte(0), uint16(0))
	f.Fuzz(func(t *testing.T, text []byte, index byte, head uint16) {
		e := newEnds()
		shown, nonce := append([]byte{byte(TypeRequest)}, e.ticket.Sealed[:]...), [nonceSize]byte{nonceSize - 1: index}
		b := e.ticket.Secret.forRequests().Seal(append(bytes.Clone(shown), nonce[:]...), nonce[:], text, shown)
		if !IsRequest(b) {
			return
		}
		pass, _ := e.Admit(b, testTime)
		piece, opens := e.Open(b, &pass)
		if _, wanted, ok := ParseRequest(piece.Data); opens && ok {
			answer := &wire.CheckedIn{Receipt: wire.Receipt{Path: make([][32]byte, wire.MaxDepth)}, Slots: []wire.Slot{{Head: make([]byte, head)}}}
			sent := bytes.Join(e.send(&Reply{Pass: pass, Wanted: wanted, Unproved: true, Credit: 3 * len(b)}, answer), nil)
			if len(sent) > 3*len(b) {
				t.Errorf("%d bytes drew %d", len(b), len(sent))
			}
		}
	})
}

func FuzzDowns(f *testing.F) {
	f.Add(make([]byte, 7))
	f.Add(wire.Append([]byte{byte(Notice), 1, 2, 3, 4, 5, 6}, &wire.Changed{}))
	f.Add(wire.Append([]byte{byte(Token), 1, 2, 3, 4, 5, 6}, &wire.Packet{Data: []byte("call")}))
	f.Fuzz(func(t *testing.T, text []byte) {
		d, ok := parseDown(text)
		if !ok {
			return
		}
		b := new(Counters).Seal(nil, Key{}, TypeDown, &d)
		if again, _ := new(Lease).Take(b); !reflect.DeepEqual(d, again) || len(b) != leaseHead+len(text)+tagSize {
			t.Errorf("%x is %+v, and then %+v", text, d, again)
		}
	})
}

// Refusals are not sealed, and count only with a try's ID, which no fuzzer would guess.
func FuzzRefusals(f *testing.F) {
	for _, kind := range []Type{TypeRefused, TypeCrowded, TypeReply} {
		f.Add(byte(kind), byte(len(TryID{})), []byte{})
		f.Add(byte(kind), byte(len(TryID{})), []byte{0})
		f.Add(byte(kind), byte(8), []byte{})
	}
	f.Fuzz(func(t *testing.T, kind, kept byte, rest []byte) {
		e := newEnds()
		x := e.begin(&wire.Ping{})
		reply, _ := e.try(x, 0)
		b, ticket := append(append([]byte{kind}, reply.Try[:min(int(kept), len(reply.Try))]...), rest...), e.ticket
		refuses := (Type(kind) == TypeRefused || Type(kind) == TypeCrowded) && bytes.Equal(b[1:], reply.Try[:])
		if p, ok := x.Take(b); ok != refuses || p.Refused != refuses || p.Crowded != (refuses && Type(kind) == TypeCrowded) {
			t.Errorf("%x gave %+v, %v", b, p, ok)
		}
		if _, again := x.Take(b); again || e.ticket != ticket || takeAll(x, e.send(reply, &wire.Pong{})...).Answer == nil {
			t.Errorf("%x counted twice, changed the ticket, or kept the true answer out", b)
		}
	})
}
