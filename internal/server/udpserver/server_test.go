package udpserver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// rig is a UDP server with a clock, and a network that the test carries by hand.
type rig struct {
	*Server
	now    time.Time
	random *rand.ChaCha8
	sent   map[netip.AddrPort][][]byte
}

func newRig() *rig {
	r := &rig{now: time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC), random: rand.NewChaCha8([32]byte{}), sent: map[netip.AddrPort][][]byte{}}
	r.restart()
	return r
}

func (r *rig) restart() {
	r.Server = New(Config{
		Random: r.random, Admits: func(*datagram.Pass) bool { return true }, Leases: 1 << 20, AddrDatagramRate: 1 << 20, AddrByteRate: 1 << 30,
		Send: func(to Addr, b []byte) { r.sent[to.Remote] = append(r.sent[to.Remote], bytes.Clone(b)) },
	}, r.now)
	r.SetKeys(map[datagram.Day]datagram.Key{0: {1}}, 0)
}

func (r *rig) pass(d time.Duration) {
	end := r.now.Add(d)
	for r.Tick(r.now); !r.Due().After(end); r.Tick(r.now) {
		r.now = r.Due()
	}
	r.now = end
}

func home(n int) Addr {
	return Addr{Remote: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 1000)}
}

func (r *rig) carry(from Addr, datagrams ...[]byte) (requests []*Request) {
	for _, b := range datagrams {
		if request := new(Request); r.Take(r.now, from, b, request) {
			requests = append(requests, request)
		}
	}
	return requests
}

func (r *rig) collect(at Addr) [][]byte {
	defer delete(r.sent, at.Remote)
	return r.sent[at.Remote]
}

func size(datagrams [][]byte) int { return len(slices.Concat(datagrams...)) }

type device struct {
	*rig
	at       Addr
	ticket   datagram.Ticket
	exchange *datagram.Exchange
	lease    *datagram.Lease
	seen     datagram.Version
	member   Member
}

func (r *rig) device(at Addr, channel wire.Name) *device {
	d := &device{rig: r, at: at}
	datagram.Fill(r.random, d.ticket.Secret[:])
	copy(d.ticket.Sealed[:], r.Issue(r.now, d.ticket.Secret, channel, [8]byte{}, at.Remote.Addr()))
	return d
}

func (r *rig) leased(at Addr) *device {
	d := r.device(at, wire.Name{})
	d.ping()
	return d
}

func (d *device) begin(m wire.Message, padTo int) [][]byte {
	d.exchange, _ = datagram.NewExchange(&d.ticket, m)
	return d.exchange.Try(d.random, d.now, padTo)
}

func (d *device) retry() [][]byte { return d.exchange.Try(d.random, d.now, 0) }

func (d *device) hear() (p datagram.Progress) {
	for _, b := range d.collect(d.at) {
		if p, _ = d.exchange.Take(b); p.Lease != nil {
			d.lease, d.seen = p.Lease, p.Version
		}
	}
	return p
}

func (d *device) serve(try [][]byte, answer wire.Message) datagram.Progress {
	for _, request := range d.carry(d.at, try...) {
		d.member = request.Member
		d.Answer(request, answer)
	}
	return d.hear()
}

func (d *device) ping() datagram.Progress { return d.serve(d.begin(&wire.Ping{}, 0), &wire.Pong{}) }

func (d *device) downs() (downs []datagram.Down) {
	for _, b := range d.collect(d.at) {
		if down, ok := d.lease.Take(b); ok {
			downs = append(downs, down)
		}
	}
	return downs
}

func (d *device) ask() datagram.Down {
	d.carry(d.at, d.lease.Ask(d.seen, nil))
	downs := d.downs()
	return downs[len(downs)-1]
}

func (d *device) tell(m wire.Message) { d.Tell(d.now, d.member, m) }

var (
	tenEdits = &wire.CheckedIn{Slots: []wire.Slot{{Head: make([]byte, 9000)}}, Receipt: wire.Receipt{Path: make([][32]byte, wire.MaxDepth)}}
	token    = &wire.Packet{Peer: 1, Data: make([]byte, datagram.MaxToken)}
)

func notice(counter uint64) *wire.Changed {
	return &wire.Changed{Position: wire.Position{Counter: counter}}
}

func TestTwoTriesInOneTurnGetTwoKeysAndTheLoserDrawsAReset(t *testing.T) {
	d := newRig().device(home(1), wire.Name{})
	var (
		leases []*datagram.Lease
		asks   [][]byte
	)
	for _, request := range d.carry(d.at, slices.Concat(d.begin(&wire.Ping{}, 0), d.retry())...) {
		d.Answer(request, &wire.Pong{})
		leases = append(leases, d.hear().Lease)
		asks = append(asks, d.lease.Ask(d.seen, nil))
	}
	if bytes.Equal(asks[0], asks[1]) || d.ask().Kind != datagram.Answer {
		t.Error("the tries share a key, or the later one has no lease")
	}
	if d.lease = leases[0]; d.ask().Kind != datagram.Reset {
		t.Error("a device that lost the later reply is left deaf")
	}
}

func TestTheDatagramsOfATryCountOnceInAnyOrder(t *testing.T) {
	for seed := range uint64(30) {
		d := newRig().leased(home(1))
		try := d.begin(&wire.CheckIn{Slot: wire.Slot{Head: make([]byte, 1+seed%2*1500)}}, 4)
		if d.carry(d.at, try[0]); d.ask().Kind != datagram.Answer {
			t.Fatal("padding replaced the lease")
		}
		try = slices.Repeat(try, 2)
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(try), func(i, j int) { try[i], try[j] = try[j], try[i] })
		if served := d.carry(d.at, try...); len(served) != 1 || len(d.collect(d.at)) > 0 {
			t.Fatalf("order %d: served %d times, or refused", seed, len(served))
		}
	}
}

func TestAnUnprovedAddressGetsAtMostThreeTimesItsBytes(t *testing.T) {
	for padTo := range 5 {
		d, victim := newRig().device(home(1), wire.Name{}), home(2)
		// A request from the proved address comes in the same turn.
		forged := d.begin(&wire.ReadBox{}, padTo)
		for _, request := range append(d.carry(victim, forged...), d.carry(d.at, d.retry()...)...) {
			d.Answer(request, tenEdits)
		}
		if got := size(d.collect(victim)); got > gain*size(forged) || d.hear().Answer == nil {
			t.Errorf("%d bytes drew %d, or the proved request went unanswered", size(forged), got)
		}
		forged = d.begin(&wire.Ping{}, padTo)
		request := d.carry(victim, forged...)[0]
		d.Answer(request, &wire.Pong{})
		for range 100 {
			d.Tell(d.now, request.Member, token)
			d.Tell(d.now, request.Member, notice(1))
		}
		if d.pass(time.Minute); size(d.collect(victim)) > gain*size(forged) {
			t.Errorf("padded to %d, news passed the limit", padTo)
		}
	}
}

func TestCreditLapses(t *testing.T) {
	d := newRig().device(home(1), wire.Name{})
	d.at = home(2)
	try := d.begin(&wire.ReadBox{}, 3)
	d.carry(d.at, try[:2]...)
	if d.pass(creditLife + 1); !d.serve(try[2:], tenEdits).Short {
		t.Error("old padding earned credit")
	}
	if d.serve(d.retry(), tenEdits).Answer == nil {
		t.Error("the short reply did not prove the address")
	}
	if d.at = home(3); d.serve(d.begin(&wire.ReadBox{}, 3), tenEdits).Answer == nil {
		t.Error("three full datagrams do not buy ten edits")
	}
	d.at = home(4)
	d.ping()
	d.pass(creditLife + 1)
	if d.tell(notice(1)); len(d.downs()) > 0 {
		t.Error("an unproved lease kept its credit")
	}
	d.ask()
	if d.pass(repeatAfter[0]); len(d.downs()) != 1 {
		t.Error("the notice did not follow the proof")
	}
}

func TestAProofLastsADayAndOnlyAProvedSourcePays(t *testing.T) {
	six := func(text string) Addr { return Addr{Remote: netip.AddrPortFrom(netip.MustParseAddr(text), 1)} }
	d := newRig().device(home(1), wire.Name{})
	for i, step := range []struct {
		after     time.Duration
		at, payer Addr
	}{
		{0, home(2), home(1)}, {0, home(2), home(2)},
		{0, six("2001:db8::1"), home(1)}, {0, six("2001:db8::2"), six("2001:db8::2")}, {0, six("2001:db8:0:1::2"), home(1)},
		{23 * time.Hour, home(2), home(2)}, {24 * time.Hour, home(2), home(1)},
	} {
		d.at, d.now = step.at, d.now.Add(step.after)
		request := d.carry(d.at, d.begin(&wire.CheckIn{}, 0)...)[0]
		d.Answer(request, &wire.Pong{})
		if p := d.hear(); request.Payer != step.payer.Remote.Addr() || p.Unproved != (step.at != step.payer) {
			t.Errorf("step %d: %s pays, and unproved is %v", i, request.Payer, p.Unproved)
		}
	}
}

func TestForgeriesAndReplaysDoNotSpendAProvedAddressesRate(t *testing.T) {
	r := newRig()
	r.config.AddrDatagramRate = 10
	victim, forger := r.device(home(1), wire.Name{1}), r.device(home(2), wire.Name{2})
	old := victim.begin(&wire.Ping{}, 0)[0]
	victim.ping()
	unfinished, ask := victim.begin(&wire.Ping{}, 2)[0], victim.lease.Ask(victim.seen, nil)
	altered := append(bytes.Clone(old), 0)
	for port := range uint16(500) {
		from := Addr{Remote: netip.AddrPortFrom(victim.at.Remote.Addr(), 900+port)}
		r.carry(from, old, altered, unfinished, ask, forger.begin(&wire.Ping{}, 0)[0])
		r.carry(victim.at, ask)
	}
	if r.collect(victim.at); r.Counts.Sent > 55 || victim.ask().Kind != datagram.Answer || victim.ping().Answer == nil {
		t.Errorf("%d were sent, or the address's holder is shut out", r.Counts.Sent)
	}
}

func TestAForgedSourceDoesNotEndAnothersLease(t *testing.T) {
	victim := newRig().leased(home(1))
	forger := victim.device(home(2), wire.Name{2})
	if forger.at = victim.at; !forger.ping().Refused || victim.ask().Kind != datagram.Answer {
		t.Error("it did")
	}
}

func TestOneAddressIsSentNoMoreThanItsRateAndAChannelHas64Leases(t *testing.T) {
	r := newRig()
	var devices []*device
	for port := range uint16(70) {
		r.pass(time.Second)
		devices = append(devices, r.leased(Addr{Remote: netip.AddrPortFrom(home(1).Remote.Addr(), 1+port)}))
	}
	if downs := devices[5].downs(); r.Leases() != wire.MaxSlots || len(downs) != 1 || downs[0].Kind != datagram.Ended {
		t.Errorf("%d leases; one that made way heard %v", r.Leases(), downs)
	}
	clear(r.sent)
	r.config.AddrByteRate = 1000
	sent := 0
	for _, d := range devices {
		d.tell(token)
		sent += size(r.collect(d.at))
	}
	if sent < 4000 || sent > 5000+datagram.MaxSize {
		t.Errorf("one address was sent %d bytes at once", sent)
	}
}

func TestALeaseThatDoesNotEchoIsSentLittle(t *testing.T) {
	d, sent := newRig().leased(home(1)), 0
	for range 200 {
		d.tell(token)
		sent += size(d.collect(d.at))
		d.carry(d.at, d.lease.Ask(d.seen, nil)) // from someone who has the key, and has left the address
		d.collect(d.at)
	}
	missed := d.ask().Version.Packets - d.seen.Packets
	d.ask()
	if d.tell(token); sent > unheardBytes || missed != 200 || len(d.downs()) != 1 {
		t.Errorf("sent %d bytes unheard, counted %d Packets, or an echo did not help", sent, missed)
	}
}

func TestAReplayTakesNoLeaseEvenAfterThatHasExpiredAndTheServerRestarted(t *testing.T) {
	d := newRig().device(home(1), wire.Name{})
	first, second := d.begin(&wire.ReadBox{}, 0), d.retry()
	d.serve(slices.Concat(first, second), tenEdits)
	if d.pass(time.Hour); d.Leases() != 0 || d.ask().Kind != datagram.Reset {
		t.Fatal("the lease did not expire")
	}
	for range 2 {
		if d.carry(home(2), first[0], second[0]) != nil || d.Leases() != 0 || size(d.collect(home(2))) >= size(first) {
			t.Fatal("a replay was served, or drew as much as it took")
		}
		floors := d.Floors()
		d.restart()
		d.SetFloors(floors)
	}
}

func TestACopiedTicketOrAClockThatWentBackCostsOneRoundTrip(t *testing.T) {
	d := newRig().device(home(1), wire.Name{})
	twin := *d
	twin.at = home(2)
	if d.ping(); !twin.ping().Stale || twin.serve(twin.retry(), &wire.Pong{}).Answer == nil || d.Leases() != 1 {
		t.Error("the same stamp was not stale, or the next did not replace the lease")
	}
}

func TestAFolderWhoseCopyTookItsLeaseFindsAGap(t *testing.T) {
	d := newRig().leased(home(1))
	twin, seen := *d, d.seen
	twin.at = home(2)
	twin.ping()
	d.pass(time.Second)
	if kind, p := d.ask().Kind, d.ping(); kind != datagram.Reset || p.Version.Box == seen.Box || p.Version.Packets == seen.Packets {
		t.Errorf("it had seen %v, and its new lease starts at %v", seen, p.Version)
	}
}

func TestTicketsEnd(t *testing.T) {
	d := newRig().device(home(1), wire.Name{})
	for day := range 33 {
		if p := d.ping(); p.Refused != (day > 30) || p.Refused == (p.Answer != nil) {
			t.Fatalf("on day %d: %+v", day, p)
		}
		d.now = d.now.Add(24 * time.Hour)
	}
	for name, spoil := range map[string]func(*rig){
		"the token is withdrawn": func(r *rig) { r.config.Admits = func(*datagram.Pass) bool { return false } },
		"the keys are lost":      func(r *rig) { r.SetKeys(map[datagram.Day]datagram.Key{0: {2}}, 0) },
		"there is no room":       func(r *rig) { r.pass(time.Hour); r.config.Leases = 0 },
	} {
		d := newRig().leased(home(1))
		if spoil(d.rig); !d.ping().Refused {
			t.Errorf("no refusal when %s", name)
		}
	}
}

func TestANoticeIsRepeatedUntilItIsSeenOrOutdated(t *testing.T) {
	d := newRig().leased(home(1))
	heard := func() (log string) {
		for ms := 0; ms < 10_000; ms += 100 {
			for _, down := range d.downs() {
				log += fmt.Sprintf("%d:%d@%d ", down.Kind, down.Position.Counter, ms)
			}
			d.pass(100 * time.Millisecond)
		}
		return log
	}
	d.tell(notice(7))
	d.tell(notice(8))
	if got := heard(); got != "1:7@0 1:8@0 1:8@400 1:8@1200 1:8@2800 " {
		t.Errorf("two notices: %s", got)
	}
	for range 50 {
		d.tell(&wire.Packet{Data: make([]byte, datagram.MaxPacket+1)})
	}
	if got := heard(); got != "3:0@0 3:0@400 3:0@1200 3:0@2800 " {
		t.Errorf("large Packets: %s", got)
	}
	d.tell(&wire.Refusal{Code: wire.RefusedStorage})
	if down := d.downs()[0]; down.Kind == datagram.Notice && down.Version.Box == d.seen.Box+3 {
		d.seen = down.Version
	}
	d.ask()
	if d.ask(); heard() != "" { // The second leaves its version out.
		t.Error("a lost box raised no version, or its notice was repeated after an ask")
	}
	d.config.Behind = func() bool { return true }
	d.tell(notice(9))
	if got := heard(); got != "1:9@0 1:9@2800 " {
		t.Errorf("a notice of a server that is behind: %s", got)
	}
}

func TestOneEditGoesByLeaseAndAStreamCallsForADial(t *testing.T) {
	edit := &wire.Packet{Data: make([]byte, datagram.MaxPacket)}
	for name, c := range map[string]struct {
		edits     int
		confirmed bool
		want      []datagram.Kind
	}{
		"confirmed":    {1, true, []datagram.Kind{datagram.Token}},
		"perhaps lost": {1, false, []datagram.Kind{datagram.Token, datagram.Dial}},
		"a stream":     {50, true, []datagram.Kind{datagram.Token, datagram.Dial}},
	} {
		d := newRig().leased(home(1))
		for range c.edits {
			d.tell(edit)
		}
		var got []datagram.Kind
		for _, down := range d.downs() {
			got = append(got, down.Kind)
		}
		if c.confirmed {
			d.seen.Packets += uint16(c.edits)
			d.ask()
		}
		d.pass(repeatAfter[0])
		for _, down := range d.downs() {
			got = append(got, down.Kind)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the lease got %v, want %v", name, got, c.want)
		}
	}
}

func TestNoDepositFallsBetweenAnAnswerAndALease(t *testing.T) {
	d := newRig().device(home(1), wire.Name{})
	first := d.carry(d.at, d.begin(&wire.ReadBox{}, 0)...)[0]
	second := d.retry()
	d.Tell(d.now, first.Member, notice(1)) // after the box was read; it is lost
	d.collect(d.at)
	d.Answer(first, &wire.CheckedIn{})
	covered := d.hear().Version
	if p := d.serve(second, &wire.CheckedIn{}); p.Answer != nil || p.Version.Box != covered.Box+1 || d.ask().Version != p.Version {
		t.Errorf("the answer covers %v, and the later try's lease starts at %v", covered, p.Version)
	}
}

func TestALeaseTakesLittleMemoryAndTablesAreBounded(t *testing.T) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	const n = 20_000
	r, before := newRig(), heap()
	r.floors.limit = n
	for round := range 3 {
		for i := range n {
			d := r.device(home(round*n+i), wire.Name{byte(i), byte(i >> 10)})
			if d.ping(); round == 2 {
				r.carry(d.at, d.begin(&wire.Ping{}, 2)[0])
			}
		}
		if each := (heap() - before) / n; round == 0 && each > 180 || r.Leases() != n {
			t.Errorf("%d leases take %d bytes each", r.Leases(), each)
		}
		r.pass(5 * time.Minute)
	}
	left := r.Leases() + len(slices.DeleteFunc(slices.Clone(r.leases.heads), func(h [2]place) bool { return h == [2]place{} }))
	if floors, tries := len(r.Floors())/16, len(r.tries.young)+len(r.tries.old); left > 0 || r.leases.used > n || floors > 2*n || tries > 2*maxTries {
		t.Errorf("%d entries left in %d places, %d floors and %d tries", left, r.leases.used, floors, tries)
	}
}

// FuzzTake alters true datagrams. Nothing but the original may be served, or draw as many bytes as it has.
func FuzzTake(f *testing.F) {
	f.Add(true, []byte{0, 0, 0, 1}, 0)
	f.Add(false, []byte{0, 1}, 3)
	f.Fuzz(func(t *testing.T, isAsk bool, flips []byte, cut int) {
		d := newRig().leased(home(1))
		original := d.begin(&wire.ReadBox{}, 0)[0]
		if isAsk {
			original = d.lease.Ask(d.seen, token)
		}
		b := bytes.Clone(original[:len(original)-int(uint(cut)%uint(len(original)+1))])
		for i := range min(len(b), len(flips)) {
			b[i] ^= flips[i]
		}
		if served := d.carry(d.at, b) != nil; served != bytes.Equal(b, original) || size(d.collect(d.at)) > max(len(b)-1, 0) {
			t.Errorf("served is %v for %x", served, b)
		}
	})
}
