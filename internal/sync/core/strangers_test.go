package core_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

func (m *member) openRelays() []wire.Path {
	m.Scheduler.SetOnline(true)
	relays := slices.DeleteFunc(m.flush().Want, func(p wire.Path) bool { return p.Role != wire.Relay })
	for _, path := range relays {
		m.Scheduler.Up(path, nil)
	}
	m.flush()
	return relays
}

// madeUp returns a sender with new keys, as anyone who was ever a member can make.
func madeUp(former *member) *thief {
	return steal(&member{Core: former.Core, rig: former.rig, keys: crypt.NewDevice(rand.Reader, "nobody")})
}

func TestMadeUpKeysShareOneDismissalASecond(t *testing.T) {
	r, d := newRig(t, 2)
	r.ok(d[0].Remove(d[1].Replica.ID()))
	if answers := d[0].answersToStrangers(d[1], func(int) *format.Letter { return new(format.Letter) }); answers != 3 {
		t.Fatalf("%d dismissals in three seconds", answers)
	}
}

// answersToStrangers counts the answers to 30 letters in three seconds, each under a key that a past member has made up.
func (m *member) answersToStrangers(past *member, letter func(i int) *format.Letter) (answers int) {
	relay := m.openRelays()[0]
	for i := range 30 {
		m.rig.elapsed += 100 * time.Millisecond
		m.Scheduler.Receive(relay, &wire.Packet{Peer: 7, Data: madeUp(past).seal(m, letter(i))})
		for _, s := range m.flush().Sends {
			if packet, ok := s.Message.(*wire.Packet); ok && packet.Peer == 7 {
				answers++
			}
		}
	}
	return answers
}

// Whether a real newcomer's admission is read shows whether a path's strangers are checked at all.
func TestCostlyStrangerPausesOnlyItsOwnPath(t *testing.T) {
	r, d := newRig(t, 2)
	relays := d[0].openRelays()
	introduced := func(name string, path wire.Path) bool {
		n := d[1].pair(name)
		admission := n.Replica.Roster().Get(n.Replica.ID()).Admission
		d[0].Scheduler.Receive(path, &wire.Packet{Data: steal(n).seal(d[0], &format.Letter{Acts: []format.Signed{admission.Raw}})})
		return d[0].Replica.Roster().Get(n.Replica.ID()).Paired()
	}
	forged := madeUp(d[1]).sign(format.Header{Kind: format.Approve, Op: &format.Op{Target: new(d[0].Replica.ID())}}, nil)
	d[0].Scheduler.Receive(relays[0], &wire.Packet{Data: madeUp(d[1]).seal(d[0], &format.Letter{Acts: slices.Repeat([]format.Signed{forged}, 128)})})
	if introduced("at once", relays[0]) {
		t.Error("strangers are checked again straight after a costly failure")
	}
	if !introduced("elsewhere", relays[1]) {
		t.Error("a failure on one path shuts newcomers out of another")
	}
	if r.elapsed += 2 * time.Second; !introduced("later", relays[0]) {
		t.Error("the path stays shut to newcomers")
	}
}
