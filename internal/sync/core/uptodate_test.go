package core_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/status"
)

// The bytes of calls and up-to-date replies, as docs/spec/formats.md gives them.
const (
	callTag, upToDateTag = 0xB1, 0xB2
	nameSize, macSize    = 4, 8
	proofAt, proofSize   = 1 + nameSize, 16
)

func (t *thief) secret() crypt.Secret {
	genesis := t.Replica.Roster().Of(format.Genesis)[0]
	return crypt.Extract(genesis.Raw.Body, genesis.Hash[:])
}

func (t *thief) name(path wire.Path, id format.DeviceID) []byte {
	name := t.secret().Derive("poke name", path.Channel[:], id[:])
	return name[:nameSize]
}

// token returns a call, an up-to-date reply or a word in any device's name, as anyone who was ever a member can.
func (t *thief) token(path wire.Path, tag byte, from format.DeviceID, rest []byte) []byte {
	text := slices.Concat([]byte{tag}, t.name(path, from), rest)
	mac := t.secret().Derive("poke", path.Channel[:], text)
	return append(text, mac[:macSize]...)
}

// proof returns the proof with which the thief would reply to reader, had it made the statement said.
func (t *thief) proof(reader *member, said, echoed format.Statement) []byte {
	said.Counter, said.Time, said.Stamp, said.Rows = 0, 0, 0, slices.Clone(said.Rows)
	for i := range said.Rows {
		said.Rows[i].Echo, said.Rows[i].EchoTime, said.Rows[i].EchoStamp, said.Rows[i].Diverged = 0, 0, 0, 0
	}
	digest := format.Sum("gist", format.Encode(&said))
	shared, err := t.post.Shared(reader.keys.Identity.LinkDH)
	t.rig.ok(err)
	proof := shared.Derive("nod", digest[:], binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, echoed.Counter), uint64(echoed.Time)))
	return proof[:proofSize]
}

// statementIn returns the statement in an envelope for the thief.
func (t *thief) statementIn(envelope []byte) format.Statement {
	t.rig.Helper()
	m, unexpanded, err := exchange.New(t.Replica, nil).OpenLive(envelope)
	if t.rig.ok(err); unexpanded {
		t.rig.Fatal("the statement cannot be expanded")
	}
	return m.Stated.Statement
}

// hear takes in packets, and returns those that the device then sends on the same path.
func (m *member) hear(path wire.Path, packets ...[]byte) (sent [][]byte) {
	for _, data := range packets {
		m.Scheduler.Receive(path, &wire.Packet{Data: data})
	}
	for _, s := range m.flush().Sends {
		if packet, ok := s.Message.(*wire.Packet); ok && s.Path == path {
			sent = append(sent, packet.Data)
		}
	}
	return sent
}

// wake opens one relay, and returns it and the device's greeting.
func (m *member) wake() (wire.Path, []byte) {
	m.Scheduler.SetOnline(false)
	m.flush()
	m.Scheduler.SetOnline(true)
	want := m.flush().Want
	relay := want[slices.IndexFunc(want, func(p wire.Path) bool { return p.Role == wire.Relay })]
	m.Scheduler.Up(relay, nil)
	return relay, m.hear(relay)[0]
}

func (m *member) about(o *member) status.DeviceStatus {
	all := m.Status().Devices
	return all[slices.IndexFunc(all, func(d status.DeviceStatus) bool { return d.ID == o.Replica.ID() })]
}

// replying is a vault in which a has been away for ten minutes, and b has sent an up-to-date reply to its greeting.
type replying struct {
	*rig
	a, b, third        *member
	relay              wire.Path
	greeting, upToDate []byte
}

func newReplying(t *testing.T) *replying {
	r, d := newRig(t, 3)
	n := &replying{rig: r, a: d[0], b: d[1], third: d[2]}
	n.b.wake()
	meet(d...)
	for n.a.Replica.Rollback.Counter() <= n.b.Replica.Rollback.Counter() { // One test has b count up to the greeting's counter.
		n.a.Replica.Restate()
	}
	r.elapsed += 10 * time.Minute
	n.b.flush()
	n.relay, n.greeting = n.a.wake()
	answers := n.b.hear(n.relay, n.greeting)
	if n.upToDate = answers[0]; n.upToDate[0] != upToDateTag || n.a.about(n.b).Current {
		t.Fatal("the greeting got no reply, or needed none")
	}
	return n
}

func (n *replying) believes(upToDate []byte) bool {
	n.a.hear(n.relay, upToDate)
	return n.a.about(n.b).Current
}

func TestUpToDateIsAsDocumentedAndSpeaksOnlyForItsSender(t *testing.T) {
	n := newReplying(t)
	b := steal(n.b)
	said := steal(n.a).statementIn(n.b.envelopes()[0])
	if !bytes.Equal(n.upToDate, b.token(n.relay, upToDateTag, b.Replica.ID(), b.proof(n.a, said, b.statementIn(n.greeting)))) {
		t.Error("the reply's bytes are not those of docs/spec/formats.md")
	}
	if !n.believes(n.upToDate) || n.a.about(n.third).Current {
		t.Error("a reply must make a device current with its sender alone")
	}
}

func TestOldUpToDateKeepsItsAge(t *testing.T) {
	for name, seen := range map[string]bool{"replayed": true, "delayed": false} {
		n := newReplying(t)
		greeted := n.now()
		if seen {
			n.believes(n.upToDate)
		}
		n.elapsed += 6 * time.Minute
		if n.a.wake(); n.believes(n.upToDate) || !n.a.about(n.b).Heard.Equal(greeted) {
			t.Errorf("a %s reply counts as heard at %v, not %v", name, n.a.about(n.b).Heard, greeted)
		}
	}
}

func TestAlteredUpToDateIsIgnored(t *testing.T) {
	n := newReplying(t)
	third, proof := steal(n.third), n.upToDate[proofAt:][:proofSize]
	for i := range n.upToDate {
		altered := bytes.Clone(n.upToDate)
		altered[i] ^= 1
		if n.believes(altered) || n.believes(n.upToDate[:i]) {
			t.Fatalf("a reply altered or cut at byte %d was believed", i)
		}
	}
	// Anyone who was ever a member can make the outer MAC fit.
	for i := range proof {
		altered := bytes.Clone(proof)
		altered[i] ^= 1
		if n.believes(third.token(n.relay, upToDateTag, n.b.Replica.ID(), altered)) || n.believes(third.token(n.relay, upToDateTag, n.b.Replica.ID(), proof[:i])) {
			t.Fatalf("a proof altered or cut at byte %d was believed", i)
		}
	}
	if !n.believes(third.token(n.relay, upToDateTag, n.b.Replica.ID(), proof)) {
		t.Error("the same reply with a true proof was not believed")
	}
}

func TestThirdMemberCannotUpToDateForAnother(t *testing.T) {
	n := newReplying(t)
	third := steal(n.third)
	said, greeting := third.statementIn(n.b.envelopes()[0]), third.statementIn(n.greeting)
	for _, reader := range []*member{n.a, n.b} {
		if n.believes(third.token(n.relay, upToDateTag, n.b.Replica.ID(), third.proof(reader, said, greeting))) {
			t.Fatal("a third member replied in another's name")
		}
	}
}

// Both ends derive a proof from one secret, and their counters and times can be the same.
// Only the digest, which names its device, then tells whose up-to-date reply it is.
func TestUpToDateCannotBeReflected(t *testing.T) {
	n := newReplying(t)
	third := steal(n.third)
	greeting, own := third.statementIn(n.greeting), format.Statement{}
	for own.Counter < greeting.Counter {
		own = third.statementIn(n.b.envelopes()[0])
	}
	if own.Counter != greeting.Counter || own.Time != greeting.Time {
		t.Fatal("the two have issued no statements alike")
	}
	if n.b.hear(n.relay, third.token(n.relay, upToDateTag, n.a.Replica.ID(), n.upToDate[proofAt:][:proofSize])); n.b.about(n.a).Current {
		t.Fatal("a device took its own reply for its peer's")
	}
}

func TestNoUpToDateHidesAnEdit(t *testing.T) {
	n := newReplying(t)
	n.b.put("news")
	_, greeting := n.a.wake()
	answers := n.b.hear(n.relay, greeting)
	if slices.ContainsFunc(answers, func(data []byte) bool { return data[0] == upToDateTag }) {
		t.Error("a device with news said that it had none")
	}
	if n.a.hear(n.relay, answers...); n.believes(n.upToDate) && !n.a.has("news") {
		t.Error("a reply from before an edit made a device current without it")
	}
}

// A removed device knows the secret of tokens. It can have its peers greet it, but speak for none of them.
func FuzzCallsAndUpToDates(f *testing.F) {
	st := newStage(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, owner := st.begin(t, data)
		relay, box := owner.connect()
		former, frontier, before := steal(st.removed), owner.Replica.Graph().Frontier(), owner.about(st.peer)
		for owner.step(&frontier); len(s.rest) > 0; owner.step(&frontier) {
			path := pick(s, relay, box)
			rest := slices.Concat(some(s, func() []byte { return former.name(path, s.device()) })...)
			if s.sometimes() {
				rest = append(s.bytes(), make([]byte, proofSize)...)[:proofSize]
			}
			packet := former.token(path, pick[byte](s, callTag, upToDateTag), s.device(), s.damage(rest))
			owner.Scheduler.Receive(path, &wire.Packet{Peer: uint32(s.number(3)), Data: s.damage(packet)})
			s.rig.elapsed += pick(s, 0, 300*time.Millisecond, 3*time.Second)
		}
		if !owner.about(st.peer).Heard.Equal(before.Heard) {
			t.Fatal("a removed device spoke for a peer")
		}
	})
}
