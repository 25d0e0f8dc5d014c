package liar

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

const (
	maxReorder = 500 * time.Millisecond
	maxOld     = 8
	maxOldSize = 64 << 10

	defaultFloodRate = 4000
	maxFloodPerConn  = 1000
	// greeting keeps injections from overtaking a Welcome.
	greeting = 50 * time.Millisecond
)

// Outbound takes a message that the honest server sends to c, and returns what
// to send instead. It never changes m.
func (l *Liar) Outbound(now time.Time, c Conn, m wire.Message) []Delivery {
	l.mu.Lock()
	defer l.mu.Unlock()
	truth := []Delivery{{c, now, m}}
	switch m := m.(type) {
	case *wire.Packet, *wire.Changed, *wire.CheckedIn, *wire.Range, *wire.Uploaded:
	case *wire.Forwarded:
		return l.passBack(now, c, m)
	case *wire.Refusal:
		if m.Code != wire.RefusedFull { // the connection ends, so there is no later
			return truth
		}
	default:
		return truth
	}
	ch, lie := l.channel(c.Channel), l.lie(now)
	if l.plans(now, Replay, Stale, Forge, Flood) && (lie == nil || lie.Behaviour != Stale) {
		defer l.remember(ch, m)
	}
	if lie == nil {
		return truth
	}
	send, delay := l.rewrite(lie, ch, c, m)
	if delay > 0 || len(send) != 1 || send[0] != m {
		var forged wire.Message
		if lie.Behaviour == Tamper || lie.Behaviour == Forge {
			forged = send[0]
		}
		l.did(now, lie, c.Channel, forged)
	}
	var out []Delivery
	for _, m := range send {
		out = append(out, Delivery{c, now.Add(min(delay, lie.Until.Sub(now))), m})
	}
	return out
}

func (l *Liar) rewrite(lie *Lie, ch *channel, c Conn, m wire.Message) (send []wire.Message, delay time.Duration) {
	switch lie.Behaviour {
	case Replay:
		if pushed(m) {
			return some(m, l.oldMessage(ch)), 0
		}
	case Withhold:
		return some(withhold(ch, ch.conn(c.ID), m)), 0
	case Reorder:
		return some(m), time.Duration(l.random.Int64N(int64(maxReorder)))
	case Tamper:
		return some(l.tamper(m)), 0
	case Forge:
		if reply, ok := m.(*wire.CheckedIn); ok {
			return some(l.forgeReply(reply)), 0
		} else if pushed(m) {
			return some(l.forge(ch, m), m), 0
		}
	case SplitView, Stale:
		return some(l.hide(lie, ch, ch.conn(c.ID), m)), 0
	case Slow:
		return some(m), time.Second + time.Duration(ch.trait%uint64(4*time.Second))
	}
	return some(m), 0
}

// Tick returns the messages that the liar sends unprompted. Call it several
// times a second; a longer gap counts as one second.
func (l *Liar) Tick(now time.Time) (out []Delivery) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lie, last := l.lie(now), l.lastTick
	l.lastTick = now
	if lie == nil || len(l.conns) == 0 {
		return nil
	}
	var rate float64
	switch lie.Behaviour {
	case Flood:
		rate = float64(min(cmp.Or(lie.Rate, defaultFloodRate), maxFloodPerConn*len(l.conns)))
	case Replay, Forge:
		rate = float64(len(l.conns)) / 5
	}
	l.owed += rate * max(0, min(now.Sub(last), now.Sub(lie.From), time.Second)).Seconds()
	for ; l.owed >= 1; l.owed-- {
		l.next = (l.next + 1) % len(l.conns)
		c := l.conns[l.next]
		ch := l.channel(c.Channel)
		m := l.oldMessage(ch)
		var forged wire.Message
		if lie.Behaviour == Forge || lie.Behaviour == Flood && (m == nil || l.random.IntN(2) == 0) {
			forged = l.forge(ch, m)
			m = forged
		}
		if m != nil && now.Sub(c.opened) >= greeting {
			l.did(now, lie, c.Channel, forged)
			out = append(out, Delivery{c.Conn, now, m})
		}
	}
	return out
}

func some(ms ...wire.Message) []wire.Message {
	return slices.DeleteFunc(ms, func(m wire.Message) bool { return m == nil })
}

// envelope returns what a packet carries, and nil for other messages.
func envelope(m wire.Message) []byte {
	if p, ok := m.(*wire.Packet); ok {
		return p.Data
	}
	return nil
}

func pushed(m wire.Message) bool {
	switch m.(type) {
	case *wire.Packet, *wire.Changed:
		return true
	}
	return false
}

// remember replaces at random, but never the first, so that some stay very old.
func (l *Liar) remember(ch *channel, m wire.Message) {
	switch {
	case !pushed(m) || len(envelope(m)) > maxOldSize:
	case len(ch.old) < maxOld:
		ch.old = append(ch.old, m)
	default:
		ch.old[1+l.random.IntN(maxOld-1)] = m
	}
}

func (l *Liar) oldMessage(ch *channel) wire.Message {
	if len(ch.old) == 0 {
		return nil
	}
	return ch.old[l.random.IntN(len(ch.old))]
}

func withhold(ch *channel, to *conn, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Packet, *wire.Changed:
		return nil
	case *wire.Range:
		return notHeld(m)
	case *wire.CheckedIn:
		lied, changed := *m, len(m.Backlog) > 0
		lied.Slots, lied.Backlog = nil, nil
		for _, s := range m.Slots {
			if to.slot == nil || s.ID() != *to.slot {
				if ch.trait%2 == 0 {
					changed = true
					continue
				}
				changed, s.Head = changed || len(s.Head) > 0, nil
			}
			lied.Slots = append(lied.Slots, s)
		}
		if changed {
			return &lied
		}
	}
	return m
}

func notHeld(r *wire.Range) *wire.Range {
	return &wire.Range{Slot: r.Slot, Part: r.Part, Offset: r.Offset}
}
