package liar

import (
	"bytes"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// passBack is Outbound for a datagram that a gateway returns. None counts as a deed: a device
// cannot tell these lies from a bad network, and so is not expected to report them.
func (l *Liar) passBack(now time.Time, c Conn, m *wire.Forwarded) (out []Delivery) {
	lie := l.lie(now)
	if lie == nil || len(m.Data) == 0 {
		return []Delivery{{c, now, m}}
	}
	send := func(delay time.Duration, data []byte) {
		out = append(out, Delivery{c, now.Add(min(delay, lie.Until.Sub(now))), &wire.Forwarded{Flow: m.Flow, Data: data}})
	}
	altered := bytes.Clone(m.Data)
	altered[l.random.IntN(len(altered))] ^= 1 << l.random.IntN(8)
	switch lie.Behaviour {
	case Withhold:
	case Replay:
		send(0, m.Data)
		send(time.Duration(l.random.Int64N(int64(time.Minute))), m.Data)
	case Reorder:
		send(time.Duration(l.random.Int64N(int64(maxReorder))), m.Data)
	case Tamper:
		send(0, altered)
	case Forge, Flood:
		send(0, altered)
		out = append(out, Delivery{c, now, &wire.Forwarded{Flow: (m.Flow + 1) % wire.MaxFlows, Data: m.Data}})
		send(0, m.Data)
	case SplitView: // Its size gives a notice away. All else passes, so the gateway seems to work.
		if datagram.TypeOf(m.Data) != datagram.TypeDown || len(m.Data) == datagram.BareSize {
			send(0, m.Data)
		}
	case Stale: // It claims not to know the server.
		send(0, nil)
	case Slow:
		send(time.Second+time.Duration(l.channel(c.Channel).trait%uint64(4*time.Second)), m.Data)
	}
	return out
}
