package sim

import (
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

// hiding is a mailbox's denial that it has some writers' parts. No receipt covers those, so it cannot be proved.
type hiding struct {
	hidden, hiddenFrom []*device
	writers            map[wire.SlotID]*device
}

// hide takes those parts out of an honest reply.
func (h *hiding) hide(c *conn, request, reply wire.Message) {
	if m, ok := request.(*wire.CheckIn); ok {
		if h.writers == nil {
			h.writers = map[wire.SlotID]*device{}
		}
		h.writers[m.Slot.ID()] = c.device
	}
	hides := func(slot wire.SlotID) bool {
		return slices.Contains(h.hiddenFrom, c.device) && slices.Contains(h.hidden, h.writers[slot])
	}
	switch m := reply.(type) {
	case *wire.Range:
		if hides(m.Slot) {
			m.Size, m.Data = 0, nil
		}
	case *wire.CheckedIn:
		m.Backlog = slices.DeleteFunc(m.Backlog, func(b wire.Backlog) bool { return hides(b.Slot) })
	}
}
