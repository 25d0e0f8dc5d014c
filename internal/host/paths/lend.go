package paths

import (
	"keystead.example/keystead/internal/host/direct"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/delivery"
)

// lending is the paths by which package direct swaps addresses: the relays, or while there is none, a mailbox's channel.
type lending struct {
	viaMailbox *direct.Relay

	// Guarded by Manager.mu.
	wants       []delivery.Want // by rank
	relaysLent  int
	mailboxLent bool
}

// lend gives hole punching a relay's connection while peers listen there. Its offers would make those with a lease dial. It needs m.mu.
func (m *Manager) lend(l *line) {
	var relay *direct.Relay
	if r := m.routes[l.Path]; r != nil && r.session != nil && l.Path.Role == wire.Relay && l.Use != delivery.Watch && l.Use != delivery.Gateway {
		relay = r.relay
	}
	if relay == l.lent {
		return
	}
	if l.lent != nil {
		// With no gap, addresses that have been swapped are not swapped again by all who have lost a relay.
		m.relaysLent--
		m.lendMailbox(m.relaysLent == 0)
		m.direct.RemoveRelay(l.lent)
	}
	if l.lent = relay; relay != nil {
		m.relaysLent++
		m.lendMailbox(false)
		m.direct.AddRelay(relay)
	}
}

// lendMailbox needs m.mu.
func (m *Manager) lendMailbox(needed bool) {
	lent := needed && m.firstMailbox() != nil
	if lent && !m.mailboxLent {
		m.direct.AddRelay(m.viaMailbox)
	} else if !lent && m.mailboxLent {
		m.direct.RemoveRelay(m.viaMailbox)
	}
	m.mailboxLent = lent
}

// firstMailbox returns the first that is up, or nil. One that takes no datagrams may be behind a proxy, which no link must go round. It needs m.mu.
func (m *Manager) firstMailbox() *line {
	for _, w := range m.wants {
		if l := m.lines[w.Path]; w.Path.Role == wire.Mailbox && w.Use != delivery.Plain && !w.NoUDP && l.up {
			return l
		}
	}
	return nil
}

// signalByMailbox sends to all in the channel, since that needs no connection. A signal says itself whom it is for.
func (m *Manager) signalByMailbox(message wire.Message) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if signal, ok := message.(*wire.Packet); ok && m.firstMailbox() != nil {
		m.delivery.Send(m.firstMailbox().Path, &wire.Packet{Data: signal.Data})
		m.step(nil)
	}
}

// signalIn returns a message that is for package direct, or nil. The device logs a forged one like any other forgery.
func (m *Manager) signalIn(message wire.Message) *wire.Packet {
	if packet, ok := message.(*wire.Packet); ok && direct.IsSignal(packet) && !m.direct.Forged(packet) {
		return packet
	}
	return nil
}
