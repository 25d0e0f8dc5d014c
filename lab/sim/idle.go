package sim

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/lab/sim/env"
)

const (
	// idleBudget is the most messages that a device sends in an idle hour: one beacon round,
	// with a sweep. Any retry that never slows down sends more.
	idleBudget = 60
	// callBudget is the most calls an hour on one path. The fifth promise needs one every
	// 30 s for a peer that is out of reach, and those do not count against idleBudget.
	callBudget = int(time.Hour / (25 * time.Second))
)

// idleness is what a device has sent.
type idleness struct {
	messages int // but for calls
	calls    map[wire.Path]int
}

func (i *idleness) count(c *conn, m wire.Message) {
	if p, ok := m.(*wire.Packet); !ok || len(p.Data) == 0 || exchange.TokenKind(p.Data[0]) != exchange.Call {
		i.messages++
	} else if i.calls != nil {
		i.calls[c.path]++
	}
}

// endless is far more messages than any device needs to settle. Two that never stop would take an hour of real time to be found out.
const endless = 10_000

// dieDown lets an hour pass, unless a device will not stop.
func (w *world) dieDown() {
	before := map[*device]int{}
	for _, d := range w.devices {
		before[d] = d.idleness.messages
	}
	for range 60 {
		w.env.Elapse(time.Minute)
		for _, d := range w.devices {
			if sent := d.idleness.messages - before[d]; sent > endless {
				env.Fail("silence", "%s has sent %d messages with nothing to do", d.Name, sent)
			}
		}
	}
}

// idle lets retries die down, and then requires near silence for an hour.
func (w *world) idle(budget int) {
	w.dieDown()
	// A newcomer waits that long for a sponsor that has gone. What it then hands over is news, and no retry.
	if slices.ContainsFunc(w.devices, func(d *device) bool { return d.running() && d.Core.Replica.Joining() }) {
		w.env.Elapse(time.Hour)
	}
	// So is an answer that the owner is about to give, and the erasing that follows it.
	for w.ownerAnswers(w.env.Now-time.Hour/2, w.env.Now+time.Hour) {
		w.env.Elapse(time.Hour / 2)
	}
	missed := map[*device]bool{}
	for _, d := range w.devices {
		d.idleness, missed[d] = idleness{calls: map[wire.Path]int{}}, w.missesPeer(d)
	}
	w.env.Elapse(time.Hour)
	for _, d := range w.devices {
		sent, most := d.idleness.messages, 0
		for _, calls := range d.idleness.calls {
			if most = max(most, calls); !missed[d] && !w.missesPeer(d) {
				sent += calls
			}
		}
		if sent > budget {
			env.Fail("silence", "%s sent %d messages in an idle hour", d.Name, sent)
		}
		if most > callBudget {
			env.Fail("silence", "%s sent %d calls on one path in an idle hour", d.Name, most)
		}
	}
}

// ownerAnswers reports whether the owner confirms a removal between two moments.
func (w *world) ownerAnswers(after, by time.Duration) bool {
	for _, d := range w.devices {
		for _, at := range d.answersAt {
			if at != never && at > after && at <= by {
				return true
			}
		}
	}
	return false
}

// missesPeer reports whether a paired device counts one as paired with which it cannot talk.
func (w *world) missesPeer(d *device) bool {
	return d.running() && d.Core.Replica.Self().Paired() && slices.ContainsFunc(d.Core.Replica.Peers.All(), func(p *replica.Peer) bool {
		return !slices.ContainsFunc(w.devices, func(o *device) bool {
			return o.ID == p.ID && o.running() && recognises(d, o) && sharePath(d, o)
		})
	})
}

// sharePath reports whether two devices have a direct link, or a channel on a server that tells no lie.
func sharePath(a, b *device) bool {
	return slices.ContainsFunc(a.conns(), func(c *conn) bool {
		if c.route == nil {
			return c.other.device == b
		}
		s := c.route.server
		return s.liar == nil && s.twin == nil && !s.frozen && b.conn(c.path) != nil
	})
}
