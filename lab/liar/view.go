package liar

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/wire"
)

// view is a box as it was when a lie began.
type view struct {
	lie    *Lie
	slots  map[wire.SlotID]wire.Slot
	victim wire.SlotID
}

// CheckIn answers a check-in on a lying mailbox. It calls honest, the real
// mailbox, exactly once. The reply must still go through Outbound.
func (l *Liar) CheckIn(now time.Time, c Conn, request *wire.CheckIn, honest func(*wire.CheckIn) wire.Message) wire.Message {
	own := request.Slot.ID()
	l.mu.Lock()
	ch, lie := l.channel(c.Channel), l.lie(now)
	from := ch.conn(c.ID)
	from.slot = &own
	ch.sides[own] = cmp.Or(from.side, ch.sides[own], 1+len(ch.sides)%2)
	l.mu.Unlock()

	asked := *request
	falseView := lie != nil && (lie.Behaviour == SplitView || lie.Behaviour == Stale)
	if falseView {
		asked.Have = nil // the liar wants every slot, and leaves some out itself
	}
	answer := honest(&asked)
	reply, ok := answer.(*wire.CheckedIn)
	if !ok {
		return answer
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	told := reply
	if falseView {
		told = l.falseReply(now, lie, ch, from, request, reply)
	} else if old := ch.replies[own]; old != nil && lie != nil && lie.Behaviour == Replay && l.random.IntN(2) == 0 {
		l.did(now, lie, c.Channel, false)
		told = old
	}
	if l.plans(now, Replay) && (ch.replies[own] == nil || l.random.IntN(4) == 0) {
		ch.replies[own] = reply
	}
	if s := request.Slot; l.plans(now, SplitView, Stale) && reply.Receipt.Find(own) == s.Mark() {
		s.Head = bytes.Clone(s.Head) // let go of the uploads in the same frame
		ch.latest[own] = s
	}
	return told
}

// freeze fixes a box's false view at the first check-in of a lie: the others'
// slots as they are, and the sender's as it was before, if the liar saw it.
func (ch *channel) freeze(lie *Lie, request *wire.CheckIn, reply *wire.CheckedIn) {
	own := request.Slot.ID()
	ch.view = view{lie: lie, victim: own, slots: map[wire.SlotID]wire.Slot{own: request.Slot}}
	if s, ok := ch.latest[own]; ok {
		ch.view.slots[own] = s
	}
	for _, s := range reply.Slots {
		ch.view.slots[s.ID()] = s
	}
}

func (l *Liar) falseReply(now time.Time, lie *Lie, ch *channel, to *conn, request *wire.CheckIn, reply *wire.CheckedIn) *wire.CheckedIn {
	if ch.view.lie != lie {
		ch.freeze(lie, request, reply)
	}
	own := request.Slot.ID()
	told := &wire.CheckedIn{Receipt: reply.Receipt, Missing: reply.Missing}
	told.Receipt.Marks = []wire.Mark{reply.Receipt.Find(own)}
	for _, s := range reply.Slots {
		if ch.hidden(lie, to, s.ID()) {
			var existed bool
			if s, existed = ch.view.slots[s.ID()]; !existed {
				continue
			}
		}
		show(told, s)
	}
	told.Slots = slices.DeleteFunc(told.Slots, func(s wire.Slot) bool {
		return s.ID() != own && slices.ContainsFunc(request.Have, func(p wire.Position) bool {
			return p.Slot == s.ID() && p.Counter >= s.Counter
		})
	})
	if !slices.Equal(told.Receipt.Marks, reply.Receipt.Marks) {
		told.Receipt.Sign(l.config.Key)
		l.did(now, lie, reply.Receipt.Box, false)
	}
	return told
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
	return 1 + int(c.ID%2)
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
	case *wire.Notice:
		if ch.hidden(lie, to, m.Slot.ID()) {
			return nil
		}
	case *wire.Fetched:
		if ch.hidden(lie, to, m.Slot) {
			return withoutData(m)
		}
	}
	return m
}
