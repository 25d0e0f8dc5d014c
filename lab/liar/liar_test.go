package liar

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
)

var (
	box       = wire.Name{1}
	serverKey = key(99)
	public    = wire.Key(serverKey[ed25519.SeedSize:])
	from      = time.Unix(1_800_000_000, 0)
	until     = from.Add(time.Minute)
)

func key(n uint32) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, ed25519.SeedSize))
}

func payload(device uint32, n uint64) []byte { return fmt.Appendf(nil, "%60d from %d", n, device) }

// world is a liar with devices 1 to 4 connected. It starts before the lie.
type world struct {
	t     *testing.T
	liar  *Liar
	boxes *mailbox.Boxes
	now   time.Time
	count uint64
	inbox map[uint32][]Delivery
}

func newWorld(t *testing.T, role wire.Role, lie Lie, sides ...int) *world {
	lie.From, lie.Until = from, until
	l, err := New(Config{Role: role, Seed: 1, Key: serverKey, Lies: []Lie{lie}})
	if err != nil {
		t.Fatal(err)
	}
	boxes, err := mailbox.NewBoxes(&mailbox.MemStore{}, serverKey, rand.NewChaCha8([32]byte{}), 0)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{t: t, liar: l, boxes: boxes, now: from.Add(-time.Second), inbox: map[uint32][]Delivery{}}
	for i, side := range append(sides, 0, 0, 0, 0)[:4] {
		l.Open(w.now, Conn{box, uint32(i + 1)}, side)
	}
	return w
}

func (w *world) send(to uint32, m wire.Message) []Delivery {
	before := wire.Append(nil, m)
	out := w.liar.Outbound(w.now, Conn{box, to}, m)
	if !bytes.Equal(before, wire.Append(nil, m)) {
		w.t.Fatal("the liar changed the honest server's message")
	}
	w.take(out)
	return out
}

func (w *world) take(out []Delivery) {
	for _, d := range out {
		if _, err := wire.Decode(wire.Append(nil, d.Message)); err != nil || d.At.Before(w.now) || d.At.After(w.now) && d.At.After(until) {
			w.t.Fatalf("delivery at %v: %v", d.At, err)
		}
		if r, ok := d.Message.(*wire.CheckedIn); ok && !r.Receipt.Verify(public) {
			w.t.Fatal("a receipt is not validly signed")
		}
		w.inbox[d.To.ID] = append(w.inbox[d.To.ID], d)
	}
}

func (w *world) packet(sender, to uint32) (*wire.Packet, []Delivery) {
	w.count++
	p := &wire.Packet{Peer: sender, Data: payload(sender, w.count)}
	return p, w.send(to, p)
}

// checkIn returns the honest reply and the one that the device gets.
func (w *world) checkIn(device uint32) (truth, told *wire.CheckedIn) {
	w.count++
	request := &wire.CheckIn{Slot: wire.NewSlot(key(device), box, w.count, payload(device, w.count)), Notify: true}
	reply := w.liar.Serve(w.now, Conn{box, device}, request, func(m wire.Message) wire.Message {
		if _, ok := m.(*wire.ReadBox); ok {
			return w.honestRead(m)
		}
		r := w.boxes.CheckIn(w.now, box, m.(*wire.CheckIn), mailbox.Ample())
		for other := uint32(1); other <= 4; other++ {
			if other != device {
				w.send(other, r.Notice)
			}
		}
		truth = r.Reply.(*wire.CheckedIn)
		return truth
	})
	return truth, w.send(device, reply)[0].Message.(*wire.CheckedIn)
}

func (w *world) honestRead(m wire.Message) wire.Message {
	reply, err := w.boxes.Read(w.now, box, m.(*wire.ReadBox))
	if err != nil {
		w.t.Fatal(err)
	}
	return reply
}

// round has every device speak to every other, and returns what all were sent.
func (w *world) round() map[uint32][]Delivery {
	w.inbox = map[uint32][]Delivery{}
	for device := uint32(1); device <= 4; device++ {
		if w.liar.config.Role == wire.Mailbox {
			w.checkIn(device)
		}
		for other := uint32(1); other <= 4; other++ {
			if other != device {
				w.packet(device, other)
			}
		}
	}
	w.take(w.liar.Tick(w.now))
	return w.inbox
}

// begin plays one honest round and starts the lie.
func (w *world) begin() *world {
	w.round()
	w.now, w.inbox = from.Add(time.Second), map[uint32][]Delivery{}
	return w
}

func TestEveryLieIsToldOnlyInItsWindowAndRepeats(t *testing.T) {
	for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
		for _, b := range Behaviours() {
			t.Run(fmt.Sprint(role, "/", b), func(t *testing.T) {
				w, twin, honest := newWorld(t, role, Lie{Behaviour: b}), newWorld(t, role, Lie{Behaviour: b}), newWorld(t, role, Lie{Behaviour: b})
				honest.liar.config.Lies = nil
				for _, now := range []time.Time{from.Add(-1), from, from.Add(time.Second), until.Add(-time.Second), until, until.Add(time.Second)} {
					w.now, twin.now, honest.now = now, now, now
					got, lying := w.round(), !now.Before(from) && now.Before(until)
					if !reflect.DeepEqual(got, twin.round()) {
						t.Fatal("one seed gave two runs")
					}
					if b == Flood && now.Equal(from) {
						lying = false // no time has passed
					}
					deeds := w.liar.Deeds()
					if reflect.DeepEqual(got, honest.round()) == lying || (len(deeds) > 0) != lying {
						t.Fatalf("at %v: lying should be %v; deeds %+v", now.Sub(from), lying, deeds)
					}
					if lying && (deeds[0].Forged > 0) != (b == Tamper || b == Forge || b == Flood) {
						t.Fatalf("deeds %+v", deeds)
					}
				}
			})
		}
	}
}

func TestWhatARelayDoesToAPacket(t *testing.T) {
	data := func(d Delivery) []byte { return envelope(d.Message) }
	for b, ok := range map[Behaviour]func(p *wire.Packet, out []Delivery, old func([]byte) bool) bool{
		Withhold: func(_ *wire.Packet, out []Delivery, _ func([]byte) bool) bool { return len(out) == 0 },
		Stale: func(_ *wire.Packet, out []Delivery, old func([]byte) bool) bool {
			return len(out) == 1 && old(data(out[0]))
		},
		Replay: func(p *wire.Packet, out []Delivery, old func([]byte) bool) bool {
			return len(out) == 2 && out[0].Message == p && old(data(out[1]))
		},
		Tamper: func(p *wire.Packet, out []Delivery, _ func([]byte) bool) bool {
			return len(out) == 1 && len(data(out[0])) == len(p.Data) && !bytes.Equal(data(out[0]), p.Data)
		},
		Forge: func(p *wire.Packet, out []Delivery, old func([]byte) bool) bool {
			return len(out) == 2 && !bytes.Equal(data(out[0]), p.Data) && !old(data(out[0])) && out[1].Message == p
		},
		Slow: func(p *wire.Packet, out []Delivery, _ func([]byte) bool) bool {
			return len(out) == 1 && out[0].Message == p && out[0].At.Sub(from) >= 2*time.Second
		},
	} {
		w := newWorld(t, wire.Relay, Lie{Behaviour: b})
		var sent [][]byte
		for _, ds := range w.round() {
			for _, d := range ds {
				sent = append(sent, data(d))
			}
		}
		w.now = from.Add(time.Second)
		old := func(b []byte) bool {
			return slices.ContainsFunc(sent, func(s []byte) bool { return bytes.Equal(s, b) })
		}
		if p, out := w.packet(1, 2); !ok(p, out, old) {
			t.Errorf("%s: %+v", b, out)
		}
		if out := w.send(1, &wire.Pong{}); len(out) != 1 || out[0].At != w.now {
			t.Errorf("%s: a ping is not answered at once", b)
		}
	}
}

func TestReorderOvertakes(t *testing.T) {
	got := newWorld(t, wire.Relay, Lie{Behaviour: Reorder}).begin()
	for range 10 {
		got.packet(1, 2)
	}
	if len(got.inbox[2]) != 10 || slices.IsSortedFunc(got.inbox[2], func(a, b Delivery) int { return a.At.Compare(b.At) }) {
		t.Fatalf("%+v", got.inbox[2])
	}
}

func TestFloodKeepsItsRate(t *testing.T) {
	w := newWorld(t, wire.Relay, Lie{Behaviour: Flood, Rate: 400}).begin()
	if n := len(w.liar.Tick(w.now)) + len(w.liar.Tick(w.now.Add(time.Second/2))); n != 600 {
		t.Fatalf("%d messages in 1.5 s", n)
	}
}

func TestASplitKeepsSidesApart(t *testing.T) {
	for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
		for partner, sides := range map[uint32][]int{3: nil, 2: {1, 1, 2, 2}} {
			got := newWorld(t, role, Lie{Behaviour: SplitView}, sides...).begin().round()[1]
			got = slices.DeleteFunc(got, func(d Delivery) bool { return !pushed(d.Message) })
			stranger := func(d Delivery) bool {
				if notice, ok := d.Message.(*wire.Changed); ok {
					return notice.Slot != wire.SlotID(key(partner)[ed25519.SeedSize:])
				}
				return !bytes.HasSuffix(envelope(d.Message), fmt.Append(nil, partner))
			}
			if len(got) == 0 || slices.ContainsFunc(got, stranger) {
				t.Errorf("%v, sides %v: device 1 should hear device %d alone", role, sides, partner)
			}
		}
	}
}

func TestAFalseViewIsConsistentToEachVictimAndConvictsBetweenThem(t *testing.T) {
	for _, lie := range []Lie{{Behaviour: SplitView}, {Behaviour: Stale}, {Behaviour: Stale, OneVictim: true}} {
		w := newWorld(t, wire.Mailbox, lie).begin()
		last := map[uint32]*wire.Receipt{}
		for _, device := range []uint32{1, 2, 3, 4, 1, 2} {
			truth, told := w.checkIn(device)
			for _, s := range told.Slots {
				if !s.Verify(box) || len(s.Head) == 0 || told.Receipt.Find(s.ID()) != s.Mark() {
					t.Fatalf("%+v: a slot gives the lie away", lie)
				}
			}
			if len(told.Slots) != 3 || last[device] != nil && !told.Receipt.Covers(last[device]) {
				t.Fatalf("%+v: device %d can tell by itself", lie, device)
			}
			if lie.OneVictim && device != 1 && !reflect.DeepEqual(told.Receipt, truth.Receipt) {
				t.Fatalf("device %d is a second victim", device)
			}
			last[device] = &told.Receipt
		}
		if !last[1].Contradicts(last[4]) {
			t.Fatalf("%+v: no proof", lie)
		}
	}
}

func TestWhatAMailboxDoesToAReply(t *testing.T) {
	invalid := func(s wire.Slot) bool { return !s.Verify(box) }
	if _, told := newWorld(t, wire.Mailbox, Lie{Behaviour: Tamper}).begin().checkIn(1); len(told.Slots) != 3 || len(slices.DeleteFunc(told.Slots, invalid)) != 0 {
		t.Error("tamper left a slot valid")
	}
	truth, told := newWorld(t, wire.Mailbox, Lie{Behaviour: Withhold}).begin().checkIn(1)
	if !reflect.DeepEqual(told.Receipt, truth.Receipt) || slices.ContainsFunc(told.Slots, func(s wire.Slot) bool { return s.Head != nil }) {
		t.Error("withhold let a head through, or changed the receipt")
	}
	truth, told = newWorld(t, wire.Mailbox, Lie{Behaviour: Forge}).begin().checkIn(1)
	if forged := told.Slots[len(told.Slots)-1]; told.Receipt.Find(forged.ID()) != forged.Mark() || truth.Receipt.Covers(&told.Receipt) {
		t.Error("forge did not vouch for an invented slot")
	}
	w, replayed := newWorld(t, wire.Mailbox, Lie{Behaviour: Replay}).begin(), 0
	for range 20 {
		if truth, told := w.checkIn(1); !told.Receipt.Covers(&truth.Receipt) {
			replayed++
		}
	}
	if replayed == 0 || replayed == 20 {
		t.Errorf("%d of 20 replies were replays", replayed)
	}
}

func TestUnknownBehaviour(t *testing.T) {
	if _, err := New(Config{Lies: []Lie{{Behaviour: "sulk"}}}); err == nil {
		t.Fatal("no error")
	}
}

func TestAStaleReadIsExposedByAProbeEvenIfBackdated(t *testing.T) {
	for trait := range uint64(2) {
		w := newWorld(t, wire.Mailbox, Lie{Behaviour: Stale}, 1, 2).begin()
		w.liar.channel(box).trait = trait
		read := func(device uint32, nonce wire.Nonce) *wire.Receipt {
			w.now = w.now.Add(time.Second)
			request := &wire.ReadBox{Own: wire.SlotID(key(device)[ed25519.SeedSize:]), Nonce: nonce}
			return &w.liar.Serve(w.now, Conn{box, device}, request, w.honestRead).(*wire.CheckedIn).Receipt
		}
		w.checkIn(2)
		peers := read(2, wire.Nonce{1})
		probe := wire.NewProbe([16]byte{7}, peers)
		stale := read(1, probe.Nonce())
		if backdated := trait == 0; !stale.Verify(public) || !probe.ShowsStale(peers, stale) || stale.Contradicts(peers) == backdated {
			t.Errorf("backdated %v: %+v after %+v", backdated, stale, peers)
		}
	}
}
