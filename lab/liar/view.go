package liar

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// view is a box as it was when a lie began.
type view struct {
	lie    *Lie
	slots  map[wire.SlotID]wire.Slot
	time   uint64 // of its receipt
	victim wire.SlotID
}

// Serve answers a request on a lying mailbox. Honest is the real mailbox, which
// is given the request exactly once. The reply must still go through Outbound.
func (l *Liar) Serve(now time.Time, c Conn, request wire.Message, honest func(wire.Message) wire.Message) wire.Message {
	var read *wire.ReadBox
	switch m := request.(type) {
	case *wire.ReadBox:
		read = m
	case *wire.CheckIn:
		read = m.Read()
	default:
		return honest(request)
	}
	l.mu.Lock()
	ch, lie := l.channel(c.Channel), l.lie(now)
	from := ch.conn(c.ID)
	from.slot = &read.Own
	ch.sides[read.Own] = cmp.Or(from.side, ch.sides[read.Own], 1+len(ch.sides)%2)
	l.mu.Unlock()

	falseView := lie != nil && (lie.Behaviour == SplitView || lie.Behaviour == Stale)
	if falseView {
		l.freeze(lie, ch, read.Own, honest)
	}
	answer := honest(request)
	reply, ok := answer.(*wire.CheckedIn)
	if !ok {
		return answer
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	told := reply
	if falseView {
		told = l.falseReply(now, lie, ch, from, read, reply)
	} else if old := ch.replies[read.Own]; old != nil && lie != nil && lie.Behaviour == Replay && l.random.IntN(2) == 0 {
		l.did(now, lie, c.Channel, nil)
		told = old
	}
	if l.plans(now, Replay) && (ch.replies[read.Own] == nil || l.random.IntN(4) == 0) {
		ch.replies[read.Own] = reply
	}
	return told
}

// freeze fixes a box's false view, just before the first request of a lie.
func (l *Liar) freeze(lie *Lie, ch *channel, asker wire.SlotID, honest func(wire.Message) wire.Message) {
	l.mu.Lock()
	frozen := ch.view.lie == lie
	l.mu.Unlock()
	if frozen {
		return
	}
	v := view{lie: lie, victim: asker, slots: map[wire.SlotID]wire.Slot{}}
	if reply, ok := honest(&wire.ReadBox{Nonce: wire.Nonce{1}}).(*wire.CheckedIn); ok {
		v.time = reply.Receipt.Time
		for _, s := range reply.Slots {
			v.slots[s.ID()] = s
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if ch.view.lie != lie {
		ch.view = v
	}
}

func (l *Liar) falseReply(now time.Time, lie *Lie, ch *channel, to *conn, read *wire.ReadBox, reply *wire.CheckedIn) *wire.CheckedIn {
	told := *reply
	hidden := func(slot wire.SlotID) bool { return ch.hidden(lie, to, slot) }
	told.Slots = slices.DeleteFunc(slices.Clone(reply.Slots), func(s wire.Slot) bool { return hidden(s.ID()) })
	told.Backlog = slices.DeleteFunc(slices.Clone(reply.Backlog), func(f wire.Backlog) bool { return hidden(f.Slot) })
	told.Receipt.Marks = nil
	for _, mark := range reply.Receipt.Marks {
		if old, existed := ch.view.slots[mark.Slot]; !hidden(mark.Slot) {
			told.Receipt.Marks = append(told.Receipt.Marks, mark)
		} else if existed {
			told.Receipt.Marks = append(told.Receipt.Marks, old.Mark())
			if !read.Has(mark.Slot, old.Counter) {
				told.Slots = append(told.Slots, old)
			}
		}
	}
	if !slices.Equal(told.Receipt.Marks, reply.Receipt.Marks) {
		// In half of all boxes it also backdates the receipt, so that only a probe can expose it. A newer
		// deposit under an older time would give it away.
		newer := func(mark wire.Mark) bool { old := ch.view.slots[mark.Slot]; return old.Mark() != mark }
		if ch.trait%2 == 0 && !slices.ContainsFunc(told.Receipt.Marks, newer) {
			told.Receipt.Time = min(told.Receipt.Time, ch.view.time)
		}
		told.Receipt.Sign(l.config.Key)
		l.did(now, lie, reply.Receipt.Box, nil)
	}
	return &told
}

// side is a connection's side of a split. On a mailbox it follows the slot, so
// that a device stays on its side when it reconnects, and is 0 until known.
func (l *Liar) side(ch *channel, c *conn) int {
	switch {
	case c.side != 0:
		return c.side
	case c.slot != nil:
		return ch.sides[*c.slot]
	case l.config.Role == wire.Mailbox:
		return 0
	}
	return 1 + int(c.number%2)
}

// spared reports whether a Stale liar tells c the truth.
func (ch *channel) spared(lie *Lie, c *conn) bool {
	if c.side != 0 {
		return c.side == 2
	}
	return lie.OneVictim && c.slot != nil && (ch.view.lie != lie || *c.slot != ch.view.victim)
}

// hidden reports whether a slot's new deposits are kept from a connection.
func (ch *channel) hidden(lie *Lie, from *conn, slot wire.SlotID) bool {
	switch {
	case from.slot != nil && *from.slot == slot:
		return false
	case lie.Behaviour == Stale:
		return !ch.spared(lie, from)
	case from.slot == nil:
		return from.side == 0 || ch.sides[slot] != from.side
	}
	return ch.sides[slot] != ch.sides[*from.slot]
}

// hide keeps packets, notices and parts from contradicting a false view.
func (l *Liar) hide(lie *Lie, ch *channel, to *conn, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Packet:
		if lie.Behaviour == Stale && !ch.spared(lie, to) {
			return l.oldMessage(ch)
		}
		if side := l.side(ch, to); lie.Behaviour == SplitView && (side == 0 || side != l.side(ch, ch.conn(m.Peer))) {
			return nil
		}
	case *wire.Changed:
		if ch.hidden(lie, to, m.Slot) {
			return nil
		}
	case *wire.Range:
		if ch.hidden(lie, to, m.Slot) {
			return notHeld(m)
		}
	}
	return m
}
