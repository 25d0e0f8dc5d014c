package core_test

import (
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
)

// timeRound returns how long a hurried round lasts, when all servers answer at once and no peer does.
// If there is a packet, every relay brings it over and over.
func (m *member) timeRound(alone bool, packet func() []byte) time.Duration {
	r, began := m.rig, m.rig.elapsed
	m.Scheduler.SetOnline(true)
	m.Scheduler.Refresh(true)
	open := map[wire.Path]*mailbox.Boxes{}
	for r.elapsed-began < time.Minute {
		r.elapsed += 5 * time.Millisecond
		out := m.flush()
		if m.Scheduler.Idle() {
			break
		}
		for _, path := range out.Want {
			if open[path] == nil {
				open[path] = r.boxes(path)
				m.Scheduler.Up(path, &wire.Welcome{Quota: mailbox.DefaultQuota, Alone: alone})
			}
		}
		for _, s := range out.Sends {
			if reply := r.answer(open[s.Path], s.Path, s.Message); reply != nil {
				m.Scheduler.Receive(s.Path, reply)
			} else if s.Path.Role == wire.Relay && packet != nil {
				m.Scheduler.Receive(s.Path, &wire.Packet{Peer: 1, Data: packet()})
			}
		}
	}
	return r.elapsed - began
}

func TestARoundWaitsForAPeerThatIsLearningWhoThisDeviceIs(t *testing.T) {
	for _, c := range []struct {
		name                     string
		alone, knownToOne, waits bool
		says                     func(peer, self *member) []byte
	}{
		{name: "somebody is there", waits: true},
		{name: "nobody is there", alone: true},
		{name: "another peer knows it", knownToOne: true},
		{name: "the peer asks who it is", knownToOne: true, waits: true, says: func(peer, _ *member) []byte {
			return peer.Replica.Envelopes.Seal(new(format.Letter))
		}},
		{name: "the peer turns it away", knownToOne: true, waits: true, says: func(peer, self *member) []byte {
			return peer.Replica.Meeting.Dismissal(self.Replica.Self().LinkDH, nil)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			r, d := newRig(t, 3)
			self := d[0]
			self.keys = crypt.NewDevice(rand.Reader, "recovered")
			r.ok(self.Replica.Recover(r.paper, self.keys, crypt.Wrapped{}, true))
			if self.flush(); c.knownToOne {
				meet(self, d[2])
			}
			var packet func() []byte
			if c.says != nil {
				packet = func() []byte { return c.says(d[1], self) }
			}
			if took := self.copy().timeRound(c.alone, packet); took >= 2*time.Second != c.waits || took > 5*time.Second {
				t.Errorf("the round took %v", took)
			}
		})
	}
}
