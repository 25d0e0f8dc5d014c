package datagram

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

var testTime = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

// ends is a device and the least that a server can be.
type ends struct {
	*Responder
	random *rand.ChaCha8
	ticket Ticket
	leases byte
}

func newEnds() *ends {
	e := &ends{random: rand.NewChaCha8([32]byte{})}
	e.Responder = NewResponder(e.random)
	e.SetKeys(map[Day]Key{DayOf(testTime): {1}}, DayOf(testTime))
	pass := Pass{Device: 2, Secret: Key{3}, Channel: wire.Name{4}, Born: DayOf(testTime), Token: [8]byte{5}, Origin: 6}
	e.ticket = Ticket{Sealed: [TicketSize]byte(e.Seal(&pass)), Secret: pass.Secret}
	return e
}

func (e *ends) begin(m wire.Message) *Exchange {
	x, _ := NewExchange(&e.ticket, m)
	return x
}

// try returns what the server makes of a new try.
func (e *ends) try(x *Exchange, padTo int) (reply *Reply, m wire.Message) {
	var data []byte
	e.leases++
	for _, b := range x.Try(e.random, testTime, padTo) {
		pass, admitted := e.Admit(b, testTime)
		piece, opened := e.Open(b, &pass)
		if !IsRequest(b) || !admitted || !opened {
			panic("a request does not open")
		}
		if reply = (&Reply{Try: piece.Try, Pass: pass, LeaseKey: Key{e.leases}}); piece.Index < piece.Count {
			data = slices.Concat(piece.Data, data)
		}
	}
	m, reply.Wanted, _ = ParseRequest(data)
	return reply, m
}

func (e *ends) send(reply *Reply, m wire.Message) (datagrams [][]byte) {
	spent := e.Answer(reply, m, func(b []byte) { datagrams = append(datagrams, bytes.Clone(b)) })
	if spent != len(slices.Concat(datagrams...)) {
		panic("a reply's size is miscounted")
	}
	return datagrams
}

func (e *ends) answer(x *Exchange, m wire.Message) [][]byte {
	reply, _ := e.try(x, 0)
	return e.send(reply, m)
}

func takeAll(x *Exchange, datagrams ...[]byte) (last Progress) {
	for _, b := range datagrams {
		last, _ = x.Take(b)
	}
	return last
}

func shown(head int, at uint64) *wire.CheckedIn {
	return &wire.CheckedIn{
		Receipt: wire.Receipt{Time: at, Sig: [64]byte{byte(at)}, Index: 9, Path: make([][32]byte, wire.MaxDepth), Marks: make([]wire.Mark, 40)},
		Slots:   []wire.Slot{{Head: bytes.Repeat([]byte{byte(head)}, head)}},
	}
}

func TestRequestsOfEverySizeArriveOrAreRefusedAtOnce(t *testing.T) {
	for size := 1; size < MaxRequest; size += 7 {
		e, want := newEnds(), &wire.CheckIn{Slot: wire.Slot{Head: bytes.Repeat([]byte{1}, size)}}
		x := e.begin(want)
		if fits := len(wire.Append(nil, want)) <= MaxRequest; fits != (x != nil) {
			t.Fatalf("a head of %d: fits is %v", size, fits)
		} else if !fits {
			continue
		}
		if _, got := e.try(x, size%6); !reflect.DeepEqual(got, want) {
			t.Fatalf("a head of %d does not arrive", size)
		}
	}
}

func TestAnswersOfEverySizeArriveInAnyOrder(t *testing.T) {
	for size := 1; size < MaxAnswer; size += 11 {
		e, want := newEnds(), shown(size, 1)
		x := e.begin(&wire.ReadBox{})
		datagrams := e.answer(x, want)
		rand.New(e.random).Shuffle(len(datagrams), reflect.Swapper(datagrams))
		for _, b := range datagrams[1:] {
			if p, _ := x.Take(b); !p.Coming {
				t.Fatalf("a head of %d: %+v midway", size, p)
			} else if _, again := x.Take(b); again {
				t.Fatal("a duplicate counts")
			}
		}
		p, large := takeAll(x, datagrams[0]), len(wire.AppendUnsigned(nil, want)) > MaxAnswer
		if p.Large != large || !large && !reflect.DeepEqual(p.Answer, want) {
			t.Fatalf("a head of %d does not arrive", size)
		}
	}
}

func TestUploadsAndBulkDoNotGoByDatagram(t *testing.T) {
	for _, m := range []wire.Message{&wire.Upload{}, &wire.FetchRange{}, &wire.Hello{Version: wire.Version}, &wire.Packet{Data: make([]byte, MaxPacket+1)}} {
		if _, _, served := ParseRequest(wire.Append([]byte{0, 0}, m)); served || newEnds().begin(m) != nil {
			t.Errorf("a %T goes by datagram", m)
		}
	}
}

func TestARetryDrawsOnlyTheMissingPiecesThoughItsReceiptIsNew(t *testing.T) {
	e := newEnds()
	x := e.begin(&wire.ReadBox{})
	takeAll(x, slices.Delete(e.answer(x, shown(9000, 1)), 3, 4)...)
	second := e.answer(x, shown(9000, 1<<40))
	if p := takeAll(x, second...); len(second) != 2 || p.Try != 1 || !reflect.DeepEqual(p.Answer, shown(9000, 1<<40)) {
		t.Errorf("the retry drew %d datagrams, and gave %.80v", len(second), p.Answer)
	}
}

func TestPiecesOfDifferentAnswersAreNotSpliced(t *testing.T) {
	e := newEnds()
	x := e.begin(&wire.ReadBox{})
	first, second := e.answer(x, shown(600, 1)), e.answer(x, shown(601, 2))
	if p := takeAll(x, first[0], second[1]); p.Answer != nil {
		t.Fatal("two halves made an answer")
	}
	if p := takeAll(x, second[0]); !reflect.DeepEqual(p.Answer, shown(601, 2)) {
		t.Fatal("the second answer is lost")
	}
	if p := takeAll(x, first[1]); p.Answer != nil {
		t.Error("a late answer followed a newer one")
	}
}

func TestNoLeaseIsGivenTwiceOrOutOfOrder(t *testing.T) {
	e := newEnds()
	onDisk := e.ticket
	x := e.begin(&wire.Ping{})
	first, second, third := e.answer(x, &wire.Pong{}), e.answer(x, &wire.Pong{}), e.answer(x, &wire.Pong{})
	var keys []byte
	for _, b := range slices.Concat(second, second, first, third, third) {
		if p, _ := x.Take(b); p.Lease != nil {
			keys = append(keys, p.Lease.key[0])
		}
	}
	if !bytes.Equal(keys, []byte{2, 3}) {
		t.Errorf("the leases of tries %v were used", keys)
	}
	if e.ticket.Secret != onDisk.Secret.successor() || e.ticket.Sealed == onDisk.Sealed {
		t.Error("the ticket has not moved on exactly once")
	}
	e.ticket = onDisk // a restart, with the same ticket and clock
	x = e.begin(&wire.Ping{})
	if e.try(x, 0); takeAll(x, first...).Lease != nil {
		t.Error("a recorded reply gave a restarted device its old key")
	}
}

func TestAPaddedPingTestsThePathBothWays(t *testing.T) {
	e := newEnds()
	x := e.begin(&wire.Ping{})
	reply, _ := e.try(x, 1)
	back := e.send(reply, &wire.Pong{})
	if len(x.Try(e.random, testTime, 1)[0]) != MaxSize || len(back[0]) != MaxSize || takeAll(x, back...).Answer == nil {
		t.Error("it is not full both ways, or not answered")
	}
}

func TestRefusalsCountOnceAndEraseNothing(t *testing.T) {
	e := newEnds()
	x := e.begin(&wire.Ping{})
	early, _ := e.try(x, 0)
	late, _ := e.try(x, 0)
	before := e.ticket
	if _, ok := x.Take(e.Stale(&early.Pass, early.Try, e.ticket.Stamp)); ok {
		t.Error("a try that the device's own overtook counts as stale")
	}
	if p, _ := x.Take(e.Stale(&late.Pass, late.Try, MaxStamp)); !p.Refused {
		t.Errorf("the highest floor gave %+v", p)
	}
	forged := append([]byte{byte(TypeRefused)}, early.Try[:]...)
	for _, rest := range [][]byte{{0}, {0, 1}, {0, 1, 2}} {
		if takeAll(x, append(bytes.Clone(forged), rest...)).Refused {
			t.Errorf("a refusal counted with %x after it", rest)
		}
	}
	if !takeAll(x, forged).Refused || takeAll(x, forged).Refused || takeAll(x, forged[:9]).Refused || e.ticket != before {
		t.Error("a refusal did not count exactly once, or changed the ticket")
	}
	if takeAll(x, e.send(early, &wire.Pong{})...).Answer == nil {
		t.Error("a forged refusal kept the true answer out")
	}
}

func TestALeaseTakesEachDownOnceAndAResetOnlyForItsLatestAsk(t *testing.T) {
	var (
		lease  Lease
		server Counters
		downs  [][]byte
	)
	for i := range uint64(40) {
		downs = append(downs, server.Seal(nil, lease.key, TypeDown, &Down{Kind: Notice, Position: wire.Position{Counter: i}}))
	}
	early, late := lease.Ask(Version{}, nil), lease.Ask(Version{}, &wire.Packet{Data: []byte("call")})
	var got []uint64
	for _, b := range [][]byte{downs[5], downs[3], downs[5], downs[39], downs[4], downs[8], downs[8], late, AppendReset(nil, early)} {
		if d, ok := lease.Take(b); ok {
			got = append(got, d.Position.Counter)
		}
	}
	if !slices.Equal(got, []uint64{5, 3, 39, 8}) {
		t.Errorf("took %v", got)
	}
	first, _ := lease.Take(AppendReset(nil, late))
	if _, again := lease.Take(AppendReset(nil, late)); first.Kind != Reset || again {
		t.Error("a reset did not count exactly once")
	}
}

func TestALeasesCounterNeverWraps(t *testing.T) {
	var lease Lease
	for i := range 1 << 16 {
		if b := lease.Ask(Version{}, nil); (b == nil) != (i == 1<<16-1) || b != nil && int(be.Uint16(b[1:])) != i+1 {
			t.Fatalf("ask %d is %x", i, b)
		}
	}
}
