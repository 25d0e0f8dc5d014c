package paths

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/delivery"
)

// Tickets change with every answer. They are saved once a wake's first answers are in, and then at most every saveEvery.
const saveAfter, saveEvery = 200 * time.Millisecond, 10 * time.Second

// TicketStore keeps a device's tickets between runs. It may lose them.
type TicketStore interface {
	Load() []byte
	Save([]byte)
}

func loadPasses(store TicketStore) *delivery.Passes {
	passes := new(delivery.Passes)
	var all []delivery.Pass
	if store != nil && format.Decode(store.Load(), &all) == nil {
		for i := range min(len(all), delivery.MaxPasses) {
			passes.All = append(passes.All, &all[i])
		}
	}
	return passes
}

// ForgetTickets drops them all, and keeps later ones in another store.
func (m *Manager) ForgetTickets(store TicketStore) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tickets = store
	m.delivery.Forget()
	m.step(nil)
}

// saveTicketsSoon needs m.mu.
func (m *Manager) saveTicketsSoon() {
	if !m.passes.Changed || m.saving {
		return
	}
	m.saving = true
	wait := max(saveAfter, saveEvery-time.Since(m.savedAt))
	if m.config.Stalls != nil && m.config.Stalls.Since(time.Time{}).Behind {
		wait = saveEvery // Edits wait for the same processor, and more tickets are on their way.
	}
	m.wg.Go(func() {
		select {
		case <-m.ctx.Done():
		case <-time.After(wait):
			m.saveTickets()
		}
	})
}

func (m *Manager) saveTickets() {
	m.mu.Lock()
	store, changed := m.tickets, m.passes.Changed
	var data []byte
	if changed {
		data = format.Encode(m.passes.All)
	}
	m.passes.Changed, m.saving, m.savedAt = false, false, time.Now()
	m.mu.Unlock()
	if changed && store != nil {
		store.Save(data)
	}
}
